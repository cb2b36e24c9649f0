# 1203. Why there is no fast path

**The problem.** An event crosses the world three times: in the hubs' reports, in the prevotes and in the precommits. A proof made of prevotes alone would save the last crossing.

A throwaway prototype at `97098353` had a *fast proof*: p = n + f + r + 1 − ⌈q/2⌉ prevotes of the first attempt, of which a quorum say that they hold the set on disk. These are its simulated p50/p99, in ms, on idle processors.

| Peers | Two votes | Fast path |
|---|---|---|
| 1,000 | 566/669 | 518/637 |
| 3,000 | 602/731 | 571/701 |
| 10,000 | 731/1,323 | Stalled within 7 s |

**The gain shrinks with size, because the set and not the vote is what a seat waits for.** Acceptance must mean that a quorum has the event on disk. Among 10,000 a seat had the set 376 ms after the round's end, and its hub had the certificate of prevotes at 382.
Seats prevote unseen, so the first vote already runs beside the parcels' way down the trees, and costs nearly nothing. One vote must follow the set in either design.

**It waits for more seats.** p is 88% of the council, and 89 to 92% if the guarantees for old disks are to stay as they are. A quorum is 59%. The fast proof thus needs the farthest region, and a lying hub or a tenth of the seats away turns it off.

**It adds a third signature to each round,** and so half as many sums again, at hubs that already gave 78% of their lines. That is our explanation of the stall. We did not trace the prototype to confirm it.

So the fast path would gain 30 to 50 ms in middling worlds and about nothing in the largest, for more processor time and a new rule in the proof. Rounds of 50 ms gain about 50 ms, and nearly double what a peer pays by the round.
Busy machines lose far more than either to waiting for a core, so neither was built.

## What that leaves

Among 10,000 simulated peers the p99 is 748 ms with the processor charged, where 650 was the target and light with hops needs about 430. Before, it was 727 to 853 on idle processors, with up to 72% of a line given.

On one continent, with round trips of up to 80 ms, 1,000 simulated peers have 440/518 ms. A call waits 83 ms for its round's end at the median, and the proof comes 352 ms later.
That is three crossings of 60 to 70 ms each, and five hops between a seat and its hub of about 30, of which 12 are the two access lines. The fast path would save about 80 ms there, and rounds of 50 ms about 50. A p99 of 400 ms would need both.
