# 5500. A peer waits for memory, and tuning is nearly spent

**The problem.** A member takes about 9% of a core and a seat 12%, where the aims are 6 and 7. So 240 real peers fill 32 cores, and their p99 is about 2 s.

**The answer.** Without a change to the protocol we gained 7% on one machine, and nothing that could be measured on another. The aims are missed. What is left to save is ticks, packets, votes and syncs.

## The method

All figures are from real peers, built without link-time optimisation. Two virtual machines were used: four cores of a busy Intel Xeon with AVX-512 IFMA and Linux 7.3, and 32 cores of an AMD EPYC without it and with Linux 6.18. Neither counts cycles.

To fit a world with hubs on the four cores, 88 peers with 66 seats had rounds of 400 ms, 500 events a second, and three times the usual delays. So a round has the reference workload's events, although about twice its packets.
Builds ran side by side, as in [1641](1641-whole-program-optimisation.md), until each peer had run each. Times are from `schedstat` over 16 s, and ± is the standard error over the peers. All runs had seed 1.

## The roofline

These are counts for one round on the Xeon, from probes on five peers of each role.

| | Member | Seat | Hub | Each costs |
|---|---|---|---|---|
| Checks of a sum | 1 | 2 | 2 | 1.2 ms |
| Votes signed | 0 | 2 | 2 | 0.25 ms |
| Signatures decompressed to be added | 1 | 2 | 48 | 0.02 ms |
| Publishers' signatures, and their batches | 65, 9 | 65, 10 | 65, 8 | 0.018 ms, and 0.07 |
| Syncs | 1 | 3 | 3 | 0.3 ms |
| Packets in, out | 108, 83 | 108, 68 | 174, 298 | 0.013 ms, and 0.015 |
| Ticks | 16 | 16 | 20 | 0.065 ms |
| **Those add up to, in ms** | **7.0** | **9.2** | **14.5** | |
| Measured | 8.9 | 11.6 | 15.7 | |
| System calls; times scheduled | 184; 44 | 237; 58 | 485; 69 | |

The prices are shares of a profile divided by the counts, so they are rough, and are prices with cold caches. The API and the stream take about 1 ms of the rest. No certificate is checked twice in a healthy round.
Of members' and seats' samples, BLS has 20%, Ed25519 15%, the kernel 19%, and the core 14%. In the four busiest functions of ours, the time is in first reads of a connection, a link, a round or a pool.

## Each change by itself, on the Xeon

| Change | Member | Seat | Hub | |
|---|---|---|---|---|
| The program's code in huge pages that its processes share ¹ | −5.8 ± 0.6% | −4.0 ± 0.5% | −0.4 ± 1.5% | **Kept** |
| Scanning only the open rounds in which something has happened ¹ | +1.8 ± 0.9% | −0.6 ± 0.4% | −1.4 ± 1.0% | **Kept:** a simulation of 300 peers takes 5% less |
| Eight fewer system calls in a commit, keys compared by address, a lazier status ¹ | +0.5 ± 0.8% | −0.3 ± 0.4% | +0.1 ± 3.2% | Kept, although no gain showed |
| mimalloc, giving memory back only as whole huge pages | −5.2 ± 0.6% | −5.0 ± 0.4% | −6.5 ± 1.4% | Taken out; see below. It is `d949f08c` |
| mimalloc as it comes | −1.3 ± 0.9% | −0.7 ± 0.4% | −0.5 ± 1.7% | Not used |
| glibc's heap in huge pages | −2.6 ± 0.6% | −2.4 ± 0.4% | −2.1 ± 1.7% | Not used: it is set from outside the program |
| The code in huge pages of each process's own | +10.4 ± 0.8% | +8.8 ± 0.5% | +4.8 ± 1.2% | Peers on one core no longer share it in the cache |
| The core, the driver, the daemon and tokio optimised for size | +9.2 ± 0.9% | +9.8 ± 0.7% | +8.9 ± 1.8% | Not used |

¹ Both builds had mimalloc.

**The final build,** with the three that were kept and the system's allocator, took 7.4 ± 0.8% less for a member, 6.6 ± 0.4% for a seat, and 4.9 ± 0.8% for a hub, beside `27f454bb`. It also has other work on the daemon's game.

The code's huge pages need an aligned program, and a kernel that will collapse a file's pages. The alignment leaves nine fewer random bits in the program's address, and a peer's resident size shows up to 20 MiB more, which all peers share.

## The second machine did not confirm it

`27f454bb` and `c14a2afc` ran in turn on the EPYC, on seeds 55001 to 55003. The second has the first four rows above. No run had a miss or a violation.

| | Before | After |
|---|---|---|
| `roles`: a member's share of a core | 10.1; 10.5; 9.7% | 10.3; 10.4; 9.9% |
| A seat's | 12.5; 12.3; 11.7% | 12.8; 12.3; 12.1% |
| A hub's | 18.8; 17.8; 17.4% | 18.5; 17.5; 17.9% |
| p99 (ms) | 815; 793; 795 | 940; 831; 836 |
| Stolen cores | 0.6; 0.3; 0.0 | 3.4; 2.9; 0.7 |
| `skyreach` with 240 peers: p99 (ms) | 2,569; 3,463; 2,474 | 4,336; 2,575; 1,952 |
| Hung calls | 4; 12; 0 | 281; 0; 0 |
| Stolen cores | 1.7; 3.4; 0.1 | 1.8; 1.1; 0.7 |
| The machine's memory at most (GiB) | 5.9; 6.5; 6.0 | 16.7; 15.6; 14.5 |

Every run of `roles` with the heap in huge pages had more cores stolen and a higher p99. We suspect the cause is the same: the host must find 512 small pages for each huge one that is first touched. That is not shown.
With no gain there and over twice the memory, mimalloc went out again. The kernel's count of files' huge pages was the same for both builds, so the code's advice seems to do nothing on that kernel. The final build was not run there.

## What the protocol could save

These change seeded runs, and are in `b7f788ee` as a trial. Each applies to a peer that is no hub and has no child. The figures are means over all peers of a role, and their effect on latency was not measured.

| | Member | Seat |
|---|---|---|
| Parcels wait for a quarter of a round, or until a proof needs them, and so are checked in larger batches | −4.6 ± 1.0% | −4.0 ± 0.7% |
| 8 ticks a round | −8.2 ± 0.9% | −6.4 ± 0.8% |

A seat that must hold the set before it votes cannot wait so, once it has the draft. Votes and sums with uncompressed signatures would take 48 bytes more, and save a hub 4% here, and by count about 15% among 90 hubs.

## Wrong guesses, and what was not built

- **A sync seemed to take 5 ms,** which was time spent waiting for a core. It takes 0.35 ms on the Xeon's disk, even with 200 writers. A file that is filled beforehand saves a sixth of its wake-ups and about 15 µs, on a file system with no journal, so the log still grows by appending.
- **Waking at once for urgent packets** needs a second socket, and a filter in the kernel that only Linux has. It would save a seat about 3 ms at each of two hops, and cost a hub a wake-up for each vote, sum and report. This is calculated.
- **A thread of the driver's own,** without tokio, would save at most the runtime's 3%, and add a hand-over to each packet wherever the socket does not rest.
- **`sendmmsg`** saves only the entry to the kernel, and the cipher takes under 2%. `blst` already chooses its instructions at run time.
- **The harness** takes a tenth of the busy cores, of which the kernel has over half, so it was left as it is. The cost of a cold start was not measured.
