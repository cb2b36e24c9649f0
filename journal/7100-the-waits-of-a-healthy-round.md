# 7100. The waits of a healthy round

**The problem.** `one-continent` had a p99 of 406 ms, and we want 380. [Ticking twice as often](6001-where-the-time-goes-among-10000.md) had given 11 ms, so we looked for steps that wait for a tick or a needless margin.

**The result.** One rule gains 6 to 8 ms there, and **380 is missed.** With every wait that we found removed, at nearly twice the processor time, the p99 was still 386. Only [a shorter interval](7101-rounds-of-half-a-period.md) got below that.

All figures are simulated. Commit `fdd8eb01` has a switch for each trial, on top of `82cbe12b` with certificates always kept back.

## The roofline

Two ways lead to a fast proof, and on one continent they end together. A hop within a region takes 22 ms at the median, and the longest takes 57.

| Way | Its steps, in ms from the round's end | A hub has enough at |
|---|---|---|
| Seven eighths of the seats back the draft | Cutoff 12, the last report 82, the draft at a seat 104, synced 112, nine tenths of a hub's votes about 150, and a far hub's sum | About 210 |
| A quorum holds the set | At a feeder 66, at the median seat 126, synced and sent to its hub about 160, and a far hub's sum | 216 |

A member has the proof 28 ms after its hub, and has synced the round 12 ms later. The slowest call waited 136 ms for the round's end, and the spread among receivers adds about 15.
So a change to one way gains at most the few milliseconds by which that is the longer. Our first guess was wrong: no step of the vote waits for a tick. The cutoff, the draft, each sum and each proof already have an exact deadline or an immediate step.
What ticks cost is the driver's *rest*, which leaves packets unread for up to 6 ms, and the batching in the trees.

## The trials

Each row is one run of 1,000 peers for 4 s, on seed 1. The p50 repeats within about 2 ms, and the p99 within 4. The busiest peer here is the second busiest, since a newcomer may be replaying.

| Change | p50/p99 | Median seat's core; busiest peer's | Busiest line |
|---|---|---|---|
| None | 336/406 | 8.7%; 29% | 44% |
| **(a) Calls that have gathered are signed 30 ms before the last moment** | 332/400 | 8.8; 30 | 46 |
| (b) The same at 20 ms, and a hub passes each parcel on at once | 332/399 | 8.8; 30 | 46 |
| A call in the second half of a round is signed at once, if the last signing was 40 ms ago | 334/401 | 8.8; 30 | 46 |
| Every call is signed at once | 340/416 | 9.3; 34 | 58 |
| (c) Hubs wait 8 and 15 ms for votes, not 12 and 30, and pass holders on at 70% | 335/405 | 8.7; 30 | 44 |
| (b) and (c) | 330/397 | 8.8; 30 | 45 |
| A further sum when 55% hold the set | 333/403 | 8.7; 30 | 44 |
| (d) A sum every 8 ms, from when 70% have voted | 333/401 | 8.7; 36 | 45 |
| 88 feeders, not 47 | 334/402 | 8.7; 31 | 50 |
| Those, and an early first sum for far hubs only | 337/406 | 8.8; 33 | 49 |
| A draft does not wait longer after late reports | 336/404 | 8.7; 29 | 45 |
| Parcels leave 8 ms later | 344/415 | 8.8; 30 | 45 |
| Hubs never rest, and pass parcels on at once | 332/402 | 8.7; 43 | 45 |
| Nobody rests | 327/395 | 14.2; 45 | 44 |
| (b) and (c), a cutoff of 8 ms, and no rest for feeders or for hubs near a proof | 325/394 | 8.8; 42 | 45 |
| Two shifts of hubs | 339/410 | 8.7; 23 | 44 |
| (a), (d), two shifts, more feeders, no rest, and ticks twice as often | 321/386 | 16.0; 38 | 46 |

On the globe the backers are the longer way by far.

| p50/p99, one run of 4 s each | 1,000 peers | 3,000 |
|---|---|---|
| None | 513/611 | 530/613 |
| (b) | 514/610 | 530/611, and half a point more of the busiest core and line |
| (c) | 513/608 | |
| Parcels leave 6 ms later among 1,000, and 4 among 3,000 | 508/604 | 527/607 |

The last row spends the margin that [real peers needed](1402-a-thousand-real-peers-again.md) against parcels with one reporter, which the simulator hardly shows. So it was left out.

## What was chosen

Busy publishers all signed at the last moment, and the round's last parcel queued behind that burst at each hop. They now sign what has gathered a quarter of a round sooner, which is one more signature in a round at most.
A peer does so only if its longest path is under 80 ms, and not in a slow or throttled world. At first the rule went by the ninetieth percentile of the paths, which turned it on for some peers of a global world. Now the six global runs that we compared keep their digests.

| One continent, p50/p99, at `1371ae4e` | Without | With |
|---|---|---|
| 1,000 peers, 10 s, seeds 5 to 7 | 339/405; 338/405; 335/402 | 333/397; 333/397; 330/396 |
| 1,000, 6 s, seed 4 | 339/405 | 338/**579** |
| 400, 8 s † | 331/401 | 329/397 |
| 175, 8 s † | 326/396 | 326/398 |
| 400 with `hitches` † | 349/628 | 346/597 |
| 200 that lose every hub and feeder † | 901/1,893 | 901/1,454 |
| 175 under a flood, the others' p99 on five seeds † | 732; 561; 854; 476; 1,059 | 934; 509; 835; 397; 968 |

† With the first form of the rule. The differences under faults are probably chance.

It costs 2 to 4% more upload, and a point or so of the busiest line. On seed 4 a fast proof was missed while hubs kept the certificate back, which costs 250 ms and sets the p99 of so short a run.
We did not trace why. Seed 7 has a p99.9 of nearly 600 ms both with the rule and without.

## Not built

- **A socket for the chosen hub alone** would wake a peer for its draft and its proof, and for nothing else. By the rows above that is worth about 5 ms, for two wake-ups a round. It is a change to the transport.
- **A lead for each shift** would shorten the wait in half of the rounds of a region with few hubs. The longest wait there would stay, and `one-continent` has one shift.

## The final figures

These seeds were not tuned on: `murmuration-lab sim scenarios/one-continent.toml --seconds 20 --seed 7101`, and 7102 and 7103.

| Simulated | p50 | p99 | Busiest line |
|---|---|---|---|
| `01a52e50` | 440; 447; 448 | 508; 516; 517 | 46 to 47% |
| `0cc87a6f` | 332; 338; 338 | **397; 404; 404** | 45 to 46% |

No run had a miss, a hung call or a contested round. **The required 380 ms is missed by 17 to 24.** The rule was not run on real peers.
