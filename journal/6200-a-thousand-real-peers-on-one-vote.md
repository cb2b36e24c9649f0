# 6200. A thousand real peers on one vote

**The question.** The brief's own test, 1,000 real peers with every delivery within 40 rounds, [has never passed a run of three minutes](1803-a-thousand-with-a-prompt-router.md). Does it with one vote, the faster trees and an interval that follows the processor, and is that hot path any worse than `01a52e50` on machines that other tenants starve?
What is left of the tail, and what happens when a third of the machines are cut off or lose power at full load? One machine of 32 cores holds 240 peers at most, and starves them all alike, so it cannot tell. The smallest cluster that can is the one of the earlier runs: 48 machines of 8 cores.

All runs here are real, of `skyreach` at 2,000 events a second, built without link-time optimisation. The machines were virtual, and the tunnels between them used their cores and had a round trip of 4 to 11 ms. Builds other than `01a52e50` also wrote one line for each round.
*Stolen* gives the cores that other tenants took from the median machine and the worst. It changed from minute to minute, so no two rows had quite the same machines.

```sh
murmuration-lab swarm scenarios/skyreach.toml --peers 1000 --seconds 180 --seed 66101 --program murmuration --hosts … --machine I --start-at … --dir … --history …
```

## The first runs

| Build | Seed, seconds | Stolen | p50, p99 (ms) | Hung calls | Misses |
|---|---|---|---|---|---|
| `41acd9d8` | 66101, 180 | 1.0, 4.2 | 799, 10,150 | 17,682 | 168,925 |
| `01a52e50` | 66101, 180 | 0.8, 4.0 | 848, 2,085 | 181 | 115,549 |
| `41acd9d8`, with no race from four skipped rounds | 66102, the first 68 | 0.4, 4.2 | 826, 1,473 | 5 | 14,885 |

In the first, the busiest publisher, which makes an eighth of all calls, was on the worst machine. Its peers waited for a core 61% of the time, and its tunnel's round trip was 94 ms. In the second run that machine lost only 1.8 cores.
The world itself was well: three rounds of 1,086 were contested, and the median peer applied a round about 590 ms after its end.

## Starved peers kept all their duties

These are rounds of the first run, on machines whose median peer then waited over 120 ms for each turn.

| Role | Applied after its end: p50, p90 (ms) | Later than 2.5 s |
|---|---|---|
| Seat | 771, 1,585 | 2% |
| Feeder | 1,960, 3,782 | 32% |
| Hub | 2,589, 4,405 | 52% |

**No hub ever resigned.** A hub [resigns](1401-hubs-that-resign.md), a parent gives up its children, and a peer [says that it cannot keep up](3061-a-starved-peer-that-took-calls.md), only while most of its neighbours say that they have time. A heartbeat denied that at any slack at all.
On half-busy machines about 60% of the peers have a few milliseconds of slack, so all three were off. The tests of those rules have no such slack. `01a52e50` has the same flag, and [1402](1402-a-thousand-real-peers-again.md#half-busy-is-not-slow) had cured this very mistake for another rule.

**Feeders could not resign at all.** A starved one went on taking each parcel from two hubs, in many small packets, and asking for whatever it heard of.

**The cure.** A heartbeat now says so from 0.12 rounds of slack, which under a fifth of the peers had. A feeder resigns as a hub does, from half the wait, tells every hub, and takes a parent like any other peer. A peer that has resigned serves no child or listener.
In [the new tests](../crates/lab/tests/starvation.rs), two of 90 simulated peers have a twentieth of a core. As hubs they had 21,498 misses and as feeders 784, and now have none, on three seeds. With a twenty-fifth they still miss.

Other machines then ran these in turn, for 60 s on seed 66111, with `--genesis`. All have the fast quorum of 88% but the second.

| Build | Stolen | p50, p99 (ms) | Hung calls | Misses | Datagrams that the worst machine dropped |
|---|---|---|---|---|---|
| The cure, with the race left on | 0.7, 5.2 | 640, 1,338 | 11 | 5 | 458 |
| No cure, and no race from four skipped rounds | 0.8, 5.1 | 767, 1,414 | 36 | 0 | 12,768 |
| As the first, and no peer is *sluggish* under 12 ms of slack | 0.7, 5.0 | 670, 1,261 | 0 | 0 | 716 |
| As the third, and each wait for the processor counts half in the interval | 1.2, 5.0 | 698, 1,774 | 108 | 776 | 802 |

The first row's cure was an earlier form, which drew the line at a delay of half a round. Its starved hubs and feeders applied their rounds as soon as the seats beside them, to within 50 ms at the median. Most of the gain in the p50 is one vote's, which sealed 98% of the rounds.
The last two changes were not taken: the stages of peers on calm machines were no quicker with either.

## The final runs

These ran in turn on a third set of machines, for 180 s with real joins. None had a violation.

| Build | Seed | Stolen | p50, p99 (ms) | Slowest (ms) | Hung calls | Misses | Most of a line |
|---|---|---|---|---|---|---|---|
| `51aced28` | 66121 | 0.8, 3.7 | **591, 948** | 5,003 | 2 | 0 | 54% |
| `01a52e50` | 66121 | 0.9, 3.3 | 778, 1,467 | 10,912 | 219 | 83,536 | 59% |
| `51aced28` | 66122 | 0.9, 4.0 | **621, 1,188** | 11,412 | 16 | 17,222 | 49% |

**`skyreach` did not pass, and a p99 of 900 ms was missed on both seeds.** In the second, the four peers with the most slow rounds were all on the machine that lost half of its cores.

| Stage, on seed 66121 | p50 (ms) | p99 |
|---|---|---|
| From the call until it is signed | 27 | 160 |
| From the call until its round ends | 102 | 288 |
| From then until a hub reports | 13 | 63 |
| … a seat has the draft | 212 | 296 |
| … a peer has the parcels | 244 | 448 |
| … a peer has the proof | 480 | 624 |
| … it has synced the round | 488 | 688 |
| **From the call to delivery** | **591** | **948** |

**What is left is mostly the calls that are made on starved machines.** In a traced run of 60 s, a round's oldest call waited 131 ms for its end at a publisher with time, 326 at one that waited 30 to 60 ms for each turn, and 572 beyond 120 ms, as medians. Over 4% of the calls were made at the last two kinds or between them.
Such a publisher must send its parcels earlier, since its machine also delays them by 50 ms and more on their way out. So the roofline is about 800 ms with no starved machine, and over 900 while more than 1% of the calls are made on one. The two hung calls and the line's 54% were not traced.

## A third of the machines fail

In a run of 100 s on seed 66112, with the cure's earlier form, 16 machines were cut off for 15 s. They lost power 22 s later, with their unsynced writes, and were started again after 12 s.
There was no violation, every event reached everyone, and the world stopped for 1.6 s at most. But 40 calls hung, 2.2% of the calls at healthy peers were never accepted, and there were 16,414 misses.
Some of those machines had lost half of their cores. A peer that we followed on one of them was live 11 s after the heal. After the power cut it was evicted while it replayed, and was live 20 s after its start.

`51aced28` then had the same faults, 30 s apart, in a run of 120 s with real joins on seed 66123. It too had no violation and delivered everything, with 2,690 misses. **But the world stopped for 4.7 s,** 3,434 calls hung, and 3.7% were never accepted.
Rounds were contested just after each loss. Whether the longer stop comes from the build, the real joins or chance is not traced.

**The checker gave a false alarm** in an earlier such run, in which the 16 machines came back only after the end. Three consecutive machines kept each page of the history's table, so some pages had no keeper left, and their events counted as invented, skipped and out of order.
The violations that it named all lay after the power cut, with the placeholder's broadcaster. The keepers are now evenly spaced, and a test loses three machines in a row.
