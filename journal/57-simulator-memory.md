# The simulator's memory and speed at 10,000 peers

**Problem.** `skyreach` took 42 minutes on 8 cores and grew to 31 GiB. `bloat` passed 32 GB, and
`cheaters` passed 90 GB as its flood began. No change was allowed to alter a run: each was checked by
comparing whole reports for one seed, before and after.

## Memory

A sampling allocator gave the live bytes by call site. No core `Peer` leaked.

| What | How much | Now |
|---|---|---|
| Each peer packed its own copy of a checkpoint, up to 16 times, for a flood of requests | 8.7 GB of 15.7, at 3,000 peers | One copy, in `Shared` |
| The same for pieces of history | 3.5 GB of 5.3, at 2,000 | The same |
| Buffers of packets were reused, so each grew to the busiest window's size | 5.4 GB of 15.7, at 3,000 | Pages of 16 KiB, freed as they land |
| Whoever caught up logged its own ledger, and its own blocks for old rounds | Found by reading | The first copy that anyone holds |
| Old checkpoints kept their ballots, and so each peer's own sets | Found by reading | Dropped when the next is written |

| Scenario, peers, seconds | Before | After |
|---|---|---|
| `skyreach`, 2,000, 8 | 1.8 GiB | 1.3 GiB |
| `cheaters`, 3,000, 60; then 2,000, 15 | 16 GiB after 3 s, and rising | 3.2 GiB at its peak |
| `skyreach`, 10,000, 6 | | 6.5 GiB |

Memory is not quite flat: blocks and the history grow by about 2 MB a simulated second whatever the
number of peers, and each peer's disk and stream by a few hundred bytes.

## At full size

These ran side by side on one 32-core machine, at `d1bbe6d`, with 10 to 14 threads each. The protocol had
changed too, and the earlier runs had 8 cores to themselves, so the times do not compare closely.

| 10,000 peers | Memory before | Peak now | Core-hours now | Minutes now | Minutes before |
|---|---|---|---|---|---|
| `skyreach`, 150 s | 31 GiB | 11.2 GiB | 4.6 | 38 | 42 |
| `bloat` | Over 32 GB | 15.4 GiB | 2.5 | 19 | |
| `stale-views` | | 15.0 GiB | 2.6 | 21 | 27 |
| `cheaters` | Over 90 GB | 19.2 GiB | 4.3 | 25 | |

The aim was under 16 GiB, which `cheaters` misses. So does `--cheat flood_quietly`, which passed 28 GB after
4 s. At 500 peers that one stays at 0.5 GiB, and we have not profiled it at full size.

## Speed

The aim was twice the speed, and we missed it: the changes that were kept multiply to about 1.25 times. Each pair ran side by side,
once, at a load average of 25 to 100, with 1,000 to 3,000 peers. Differences under 3% are noise.

| Change | Processor time | Kept |
|---|---|---|
| Count a step's votes only once enough are cast; one allocation less for each datagram | −10% | Yes, and real peers gain too |
| Never hand freed memory back. That had left only 27% of the heap in huge pages, not 99% | −5 to −9% | Yes |
| Read and write votes in place; find a place on a ring by interpolation | −2 to −6% | Yes |
| Ten shards a thread, not four | −1%, and −4% of the wait | Up to 64, for large worlds |
| `-C target-cpu=native`, thin LTO and one codegen unit | −5% | No: it builds several times slower |
| A profile-guided build | −4% | No |
| jemalloc; a stack of freed blocks in front of mimalloc | −3%; −6% | No |
| Prefetch a peer's links, votes and open rounds before its window | 0 to −2% | No |

**The wrong guess** was that the time goes to cache misses, which prefetching would hide. A datagram costs
3.5 µs at 60 peers and 6.4 µs at 10,000, so at most half does; and prefetching took about as long as it
saved, since a peer touches few of the lines that it might. Nothing else stands out: the vote takes a sixth, pulses
a fifth, and the simulator's own code a twentieth. The next large gain would be fewer pulses, which is a
change of protocol.
