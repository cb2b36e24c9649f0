# 9200. What a peer does in a second, beside the least that it could

**The problem.** Processor time breaks 300 peers on 32 cores and 10,000 on 256 machines. The aim was a peer at 6% of a core, where it takes 8 to 9% on this machine.

**The answer.** The aim is missed. Cuts that leave every run the same gained about 1%. Two fifths of the main thread of a seat with no child are the libraries' arithmetic on signatures that it must check or make.

## The counts

These are for one second, from counters in 72 real peers of `d3536036` on ten cores of an AMD EPYC, in one run of `skyreach`. The world skipped a quarter of its rounds. Its seats had no children.

| | Least, for a seat | Seat | Feeder | Hub |
|---|---|---|---|---|
| Packets in | 340 | 539 | 1,665 | 1,216 |
| Packets out | 150 | 337 | 1,162 | 2,512 |
| Ticks | 22 | 113 | 128 | 133 |
| Publishers' signatures | 545 | 545 | 548 | 543 |
| Their batches; those checked alone | 7; 0 | 89; 12 | 97; 15 | 83; 145 |
| Checks of a sum | 7.4 | 8.0 | 8.5 | 8.5 |
| Votes signed | 7.4 | 9.5 | 8.5 | 15.6 |

The least is calculated. The stream fills about 200 packets, the bound on misses needs 80 heartbeats each way, and names need 40. A round needs a draft, a vote and a proof, and a tick each for the draft, the set and the proof.
A signature needs one square root and about 80 additions, and a batch 256 doublings. A sum has 1.9 messages, since some seats hold the set and others only back it, so its check has three Miller loops.

No parcel's signature is checked twice, no certificate is, and a key is decompressed again only for a check by itself.

Packets among 240 simulated peers, for each peer and second, and their mean size:

| | Idle machines | One full machine | Why each leaves when it does |
|---|---|---|---|
| A tree's batches | 271, of 870 B | 228, of 1,010 B | In each tick, since the set is on the critical path |
| A hub's copies for the feeders | 195, of 390 B | 97, of 810 B | The same. Only in a sluggish world do they wait for company |
| Heartbeats, some with names | 170 | 197 | One a round for a link with a role, and one in four for the rest |
| Sums and reports | 140 | 54 | Each hub tells each other |
| Names and acknowledgements alone | 92 | 36 | At once for a feeder, or a publisher |
| The rest | 79 | 62 | |

Only the heartbeats grow with the load on the machine, and the next entries are about them and the ticks.

## Where a seat's time goes

These are shares of the main thread of the third of those peers that sent least, which took 5.1% of a core. They are from 1,842 samples.

| Ed25519 | BLS | Sockets, ciphers and waking | Looking at the open rounds in each tick | The review of links and hubs | Parsing and pooling | Applying |
|---|---|---|---|---|---|---|
| 21% | 20% | 23% | 8% | 4% | 7% | 3% |

## What was changed

| Change | Its share of the main thread before |
|---|---|
| The hubs' health is judged when it may have changed, and not three times in each tick | 0.8%, and 1.3% for a seat |
| Datagrams and samples get their room at once | Under 1% |
| Four times as many places for publishers' points | None here. Among 10,000, square roots took half as much again beside the additions. Keys that share a place fall from 70% to 26% (calculated) |
| A batch's keys are looked up in one loop, so that the waits for memory overlap | 0.9% |
| The same feeders are ranked once in a review, and not for each council | 0.5% |

The first three together took **0.9 ± 0.7%** off a peer, side by side in one swarm by [the method of 1641](1641-whole-program-optimisation.md), and two simulated runs gave the same reports with them as without.
That method cannot tell such changes apart, so none was measured by itself, and the last two were not measured.

## What stands in the way

- **The batch equation.** The library's loop has half of its time, square roots a quarter, and SHA-512 an eighth. Shorter weights would save a tenth, but weaken the check. A hint for the square root needs a point made from coordinates, which the library does not offer. [Our own arithmetic](1820-our-own-curves.md) remains the only large gain.
- **The pairings.** Remembered lines or hashes would save under a tenth of a check each, and need unsafe calls.
- **The race.** In a world that skipped about 45% of its rounds, a seat checked 9.7 sums for 5.7 rounds, since it checks a certificate of prevotes and then the fast proof. [6201](6201-a-full-machine.md) found that worth its price.
- **A busy world is already lean.** On the full machine its batches are 84% full, and a peer has 55 ticks a second.

**A trap.** An incremental release build took 3.1 ± 0.8% more than an ordinary one of nearly the same code, so only builds of one kind can be compared.
