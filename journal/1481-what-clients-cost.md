# 1481. What clients cost the members, and what a page costs its player

**The problem.** At 1,000 simulated members, clients raised the members' p99 by 11% where 5% was the goal, and a shipped client's p99 was 279 ms over theirs where 250 was. No page had been measured.

## The members

These are simulated runs of `clients` with `--peers 1000 --seconds 10`, all with seed 1. Each takes about eight minutes of a core, so no other seed was run.

| | p50 | p99 | A shipped client's p99 over that |
|---|---|---|---|
| No clients | 603 | 710 | |
| No clients, with payloads of 220 bytes | 616 | 729 | |
| Clients only read | 618 | 732 | 287 |
| They also publish nine events in ten | 640 | 767 | 288 |
| With the two changes below, only reading | 606 | 715 | 242 |
| The same, and publishing | 633 | 755 | 242 |

Reading seemed to cost 22 ms, and the guess was that gateways' bursts delayed their votes. But the counters showed 450,000 dropped messages, against 1,500, and no contested round under load.
All modelled gateways asked for signed heads in the world's first round, before it had links. That was the model's fault, and they now get their first clients over the warm-up. **It makes no real world faster.**

What is left is 45 ms, or **6.3%, which still misses the goal.** By the rows above, 19 ms are the 96 bytes of key and signature in each event, and 5 ms are reading. The other 21 are presumably the signatures: 180 a round at 27 µs hold each peer's one thread for 5 ms.
The bytes are the floor while every member checks every signature, so the best possible is about 3.4%. Checking signatures on another thread, while the vote runs, should come near that. It was not built.

## A shipped client

It tried another gateway every 0.5 s, twelve times, and then once a minute. By arithmetic, that leaves about one client in twenty on another continent. It now tries 32, at 0.2 s. The last column is the gain, since the modelled clients' figure did not move (228 and 230).
The busiest client was then sent 110 kbit/s, against 95, as so short a run still has it looking. A gateway now sends changed referrals at most every 10 s, which by arithmetic saves 7 kbit/s in the simulator. That was not run.

## A page

[The benchmarks](6601-benchmarks-of-many-commits.md#in-chromium) have the figures. **A page takes 20% of a core, where 10% was the goal.** Nine tenths of that is in the page's own process, which checks ten signed heads a second.
Each is a pairing, and WebAssembly has no wide multiplication, so `blst` loops over limbs of 32 bits. This table has about one such check in Node.js, twice each, on a busy machine.

| Clang's flags for `blst` | ms | kB with gzip |
|---|---|---|
| None | 19.0, 18.6 | 24 |
| High thresholds for inlining and unrolling | 13.2, 15.1 | 57 |
| **The six loops over limbs inlined, and an unrolling threshold of 1,000** | 15.4, 11.7 | 33 |
| The same with 10,000 | 20.0, 21.1 | 47 |

In Chromium the gain did not show above the noise: 20.4% before, and 19.7% after, in one run each.

Ten checks of 12 ms are 12% by themselves, so on this machine no tuning meets the goal with a head for every round. A head for every third round would, but by arithmetic adds up to 200 ms to a p99 that has 8 ms to spare. The latency was kept.
