# 6001. Where the time goes among 10,000 peers

These are simulated runs of `43e6e6bf`, after [6000](6000-two-shifts-of-hubs.md), on seeds that nothing was tuned to. Each covers the whole load, from its first call.

```sh
printf 'name = "q"\ncalm_s = 4\n' > q.toml; murmuration-lab sim q.toml --peers 10000 --seconds 20 --seed 6001
```

| 20 s | p50/p99/p99.9 (ms) | Sealed on one vote | Busiest line | Hub's core: mean, most | Upload |
|---|---|---|---|---|---|
| `01a52e50`, seed 6001 | 658/778/921 | | 45% | | 2.02 |
| Seed 6001 | 553/**648**/738 | 246 of 246 | 46% | 29%, 32% | 2.07 |
| Seed 6002 | 558/**650**/766 | 245 of 246 | 48% | 29%, 33% | 2.07 |
| Seed 6003 | 557/**642**/738 | 236 of 246 | 47% | 29%, 32% | 2.06 |

No run had a miss, a hung call or a contested round. **The p99 meets 650 ms with no margin, and the busiest hub misses 30% of a core.** Feeders took at most 28%, seats 24%, and the mean member 10%.
In each run some member took about 50%. We take it for a newcomer that was replaying, and did not confirm that.

Hubs were racing throughout, so seats also precommitted. Rounds miss their fast proofs while 10,000 peers shake hands at the simulator's start, and a probation lasts 26 s. A race cost the mean hub about 6 points with one shift, so a world that has run for longer may be under 30%. That was not measured.

## The path, beside its floor

The slowest deliveries go from a far region to a far region, so this follows Asia on seed 6003. The floor counts each hop's path and 17 ms for two access lines and jitter, and nothing else. The longest path is 140 ms, and one within Asia is 20.

| Step | Floor (ms) | Measured: median of the step's end, from the round's end | Over the floor |
|---|---|---|---|
| The call waits for its round, and reaches a hub | 37 to 137 before | 99 before; 149 at p99 | 12 |
| Cutoff, reports from the farthest hubs, and the draft to a seat | 194 | 221 | 27 |
| The seat syncs its prevote | 194 | 230 | 9 |
| The vote to its hub, the sums from Europe, and the proof to a member | 405 | 465 | 24 |
| The member applies the round | 405 | 471 | 6 |
| And syncs it | 405 | About 476 | 5 |

The floor for the slowest call is thus about 540 ms, with rounds of 100 ms and one vote. A model of this design with no needless wait gave 604, and we are 40 to 45 above that.
The set is seldom what a member waits for: in Asia it comes after 307/378/482 ms (p50/p90/p99), and the proof after 465/478/499.
The slowest hundredth of all deliveries waited 142 ms for the round's end and 503 ms after it, at the median. No single step is long.

| The mean hub sends, in 100 ms | Packets | Mbit/s |
|---|---|---|
| Sums | 176 | 2.7 |
| Parcels to feeders | 114 | 2.9 |
| Certificates and proofs | 66 | 2.9 |
| Reports | 48 | 1.4 |
| Drafts | 11 | 0.3 |

## The other conditions

| One seed each, unless there are three | p50/p99 | Busiest line | To meet |
|---|---|---|---|
| 3,000 peers with no churn, 15 s, seed 1, which once collapsed | 530/612 | 46% | No storm |
| 3,000, from 1 to 6 s after a tenth lose power | 585/705 | 47% | 669/772, as `01a52e50` |
| `hitches`, 2,400 peers, 12 s | 540/683 | 46% | 641/812, as `01a52e50` |
| 5,000 events a second among 3,000, 12 s | 589/**798** | **56%** | 750, and 50% |
| `one-continent`, 20 s, three seeds | 339/**406**; 340/**409**; 338/**405** | 45% | 380 |

At 5,000 events a second the trees are deeper, and the slowest deliveries wait for the set. Another seed gave 734 without its first second.

## What did not help on one continent

Each row is one run of 1,000 peers for 3 s, and repeats differ by about 5 ms.

| Change | p50/p99 |
|---|---|
| None | 339/405 |
| A hub waits 6 ms for nine tenths of its seats, not 12 | 339/410 |
| It passes holders on at 65%, not 80% | 337/404 |
| It keeps stragglers back for 180 ms, not 30 | 341/411 |
| Parcels leave 4 ms later | 340/408 |
| The cutoff is 4 ms sooner | 341/430 |
| Every peer ticks twice as often | 330/394 |

Quicker ticks add half to a peer's wake-ups, so they were left out.

## What is left

**A shorter interval is the one large step.** A world can already be founded with `round_ms = 50`. On one continent that gave 315/371 in 10 s, at 49% of a line and 2.66 times the payload.
Among 3,000 peers on the globe it gave 557/984 in 6 s, with a contested round and 55% of a line. We did not trace that. Every wait that is a share of a round is halved there, and so is the window, while the paths are not.

So the next step is to let a world with hubs end each round at half a period, as [small worlds](5400-rounds-that-end-early.md) do by their publishers' word, and keep every wait as it is. A model gives that 44 ms. It was not built: members would check twice as many proofs, and hubs would be back at 40% of a core unless there were four shifts.

A region with under three hubs in either shift sends all its parcels 45 ms sooner. On one seed that was South America, and it raised the p99 of the wait from about 150 to 170 ms. A lead for each shift would halve that.
