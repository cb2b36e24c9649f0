# 7101. Rounds of half a period, in worlds with hubs

**The problem.** A call waits up to 100 ms for its round to end, and [no other wait is worth much](7100-the-waits-of-a-healthy-round.md). A model gave 44 ms for ending each round at half a period with every wait as it is, [as small worlds do](5400-rounds-that-end-early.md).

**It is not merged.** The prototype gained 20 ms at the median and 8 to 13 at p99, and is over the budget of a core. A safe form would also cost time under faults.

## The prototype

In `6268cdff`, with `HALVES=1`, the ledger ends every other round early, whatever its parcels say. It never goes back to whole rounds, so it shows only what a healthy world would gain.
These are simulated runs of `one-continent`, one each. We allow the busiest peer 30% of a core, and a real seat 11%.

| | p50/p99 | Median seat's core; busiest peer's | Busiest line | Upload |
|---|---|---|---|---|
| Whole rounds, 4 s, seed 1 | 336/406 | 8.7%; 29% | 44% | 2.22 |
| Halves | 316/395 | 11.6; 42 | 47 | 2.44 |
| Halves, and two shifts of hubs | 315/393 | 11.5; 29 | 46 | 2.46 |
| A world founded with `round_ms = 50` | 314/**369** | 14.4; 48 | 49 | 2.66 |
| Whole rounds, 8 s, seed 2 | 340/409 | 8.8; 31 | 44 | 2.21 |
| Halves | 320/401 | 11.8; 44 | 46 | 2.42 |

In the last run the wait for the round's end was 59/80/122 ms (p50/p90/p99), where 90 would be the most if every call made its round. We did not trace that, and it may be a fault of the prototype.
So we take 369 for what halves could reach. A seat would still be at its limit or over it, and a world that went by the budget would seldom choose them under this load. Other sizes, the globe and faults were not run.

## Why the early ends of small worlds do not carry over

These follow from the code, and were not measured.

- **Nobody can hear of an end in time.** A small world's peers work out each end from the parcels that they have. Among hubs, publishers must know it a lead ahead, and the parcels come 130 ms after it. Peers could assume that halves go on,
  but one empty or vetoed round would move all later ends by 50 ms, at a different moment for each peer. Hubs would then differ on the cutoffs. So the ledger must fix the pace a term ahead, which is a new sealed decision.
- **Such a world cannot fall back at once.** A stall seals nothing, so its window would last 1.6 s and not 3.2. Doing without hubs takes half a second to begin, and gossip then stamps up to 1.2 s ahead.
- **A term with an early end evicts nobody,** since a suspect has not had its time. A large world nearly always has a suspect, so that time would have to count periods.
- **The tempo is the least of all members' wishes.** Among thousands that is zero, and one liar could keep it so. The budget's median needs no agreement, and so cannot set a clock.

## What to try next

The budget already [skips rounds](5200-the-interval-follows-the-processor.md) with no agreement, and falls back at once. A world of 50 ms rounds that skips every second one unless it has time to spare would need none of the above.
It would need a window of 64 rounds, and waits, terms and deadlines that count time and not rounds. It also needs two shifts from about 1,000 members, and a seat that costs 3 points of a core less.
