# 1821. Small cuts to a peer's processor time, and what is left

**The problem.** A member, a seat and a hub may take 10, 12 and 30% of a core, and the aims are 7, 9 and 20. The swarm did not tell the roles apart, and now does.

**The method** is that of [1641](1641-whole-program-optimisation.md): several builds run side by side in one real swarm, which is repeated until each peer has run each build.
To fit a world with hubs on six cores, 80 or 84 peers had rounds of 300 ms and 667 events a second, and so the reference workload's events in each round. All were seats or hubs.
The builds had no link-time optimisation, the seeds were 18202 to 18205, and at most 0.2 of the machine's 32 cores were stolen.

| Change | A peer's time, by itself | |
|---|---|---|
| `curve25519-dalek` 5.1, which chooses its AVX-512 backend at run time | −4.0 ± 0.4% | Kept |
| Keys compare as two numbers, a stream's lines share one buffer, and messages are packed with room to spare | −0.9%, about ± 0.5 | Kept |
| The runtime looks at its sockets after every second task, and received packets share a buffer | −0.9%, about ± 0.5 | Kept |
| [Our own arithmetic](1820-our-own-curves.md) | −15.4 ± 0.4% | Not merged, and lost |
| 8 ticks a round, in place of 16 | −8.2%, about ± 0.5 | Not merged, and lost |
| 12 ticks a round ¹ | −1.2 ± 0.5% | Not used |
| mimalloc with no huge pages | −1.4%; again −1.3 ± 0.6% ¹ | Not used: it takes 3 MiB more, and is another C library |
| The same, never giving memory back ¹ | −1.9 ± 0.6% | Not used |
| glibc's allocator with 256 cached blocks of each size ¹ | +0.4 ± 0.6% | Not used |
| Huge pages for the heap; for the program's code | −2.0 ± 1.3%; −0.8 ± 1.3% | Not used |

¹ Other work filled the machine during these runs.

[1222](1222-remembered-keys.md) turned the AVX-512 backend down for a bug that 5.1 has cured, and for its compiler flag. The flag is now in `.cargo/config.toml`. A game's own Rust build lacks it, and a processor without IFMA gains nothing.

**Ticks are a trade.** [1220](1220-datagrams-beside-quic.md) found that they hardly change the count of packets. But each costs about 135 µs, probably for cold caches and smaller batches of signatures.
These are simulated runs of 240 peers for 10 s, on seeds 18201 and 18202, as p50/p99 in ms.

| 16 ticks | 12 | 8 |
|---|---|---|
| 591/703; 599/718 | 595/711; 597/716 | 612/729; 611/740 |

Latency is the main figure, so there are still 16. Twelve cost next to no latency, and are the next thing to measure on a quiet machine.

## Wrong guesses

- The allocator had 12% of the samples, for about 6,000 calls a round, so we expected several percent from a better one or from fewer calls. Its time seems to be cache misses, which then fall to whoever first touches the block.
- We looked for a hot loop of our own. Our functions take 18% in all, and no line of them has over 0.43%. The largest are first reads of a connection, a hub or a round.
- The harness takes 1.8 of the 18 busy cores at 150 peers. Over half is the router, and most of that is the kernel's two passes over each packet. Reading and checking the streams take little, so it was left as it is.

## The aims for a member and a seat are missed

[The benchmarks](6601-benchmarks-of-many-commits.md#real-peers) have three runs with little stolen. Three more of the same series had 1.5, 3.7 and 14.4 cores stolen, and a p99 of 773, 1,303 and 4,099 ms, so the last two failed the scenario.
In the first two of those a member took 9.3 and 9.4%, a seat 11.8 and 11.9%, and a hub 17.3%. Builds with and without the AVX-512 flag took turns, and ran alike, since that processor lacks it.

This is an estimate of the floor with today's protocol and libraries, in ms for each round of 100 ms, which is also percent of a core.

| | Member | Seat |
|---|---|---|
| Certificates, at 0.9 ms | 0.9 | 1.8 |
| Votes, at 0.17 ms | | 0.3 |
| About 80 parcels' signatures, at 25 µs | 2.0 | 2.0 |
| About 100 packets each way, in the kernel and the cipher | 1.2 | 1.2 |
| Syncs, at 0.2 ms | 0.2 | 0.6 |
| 16 ticks, at about 0.1 ms besides their signatures | 1.6 | 1.6 |
| In all, before any bookkeeping or reader | 5.9 | 7.5 |

So 7 and 9% leave just over a millisecond for all else, which takes about three. Eight ticks and our own arithmetic together would come near, but only on processors with IFMA.
