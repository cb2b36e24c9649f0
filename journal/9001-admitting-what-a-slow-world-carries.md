# 9001. Admitting what a slow world carries

**The problem.** 10,000 real peers refused an eighth of their calls while they kept up. Refused callers retry, and make the tail. All figures here are simulated, with semicolons between seeds.

Two models stand for that run. Both have 39 peers on each machine of 8 cores, of which 4.2 are taken, with `wait_ms = 2.5` and `delay_ms = 8`, and 10 s of load. *Two shifts* has 624 peers and 128 seats. *Full* has 312 peers that all vote.
We logged the reason for each refusal, and found three.

## A healthy round takes over a second

A world that skips all the rounds it can cut its busiest publishers whenever the next round was a second old. Such a world has up to 16 rounds unsealed while it keeps up. **It now cuts them only beyond 20,** where a peer's own pressure begins too.

| The cut | *Two shifts*: accepted (%) | Hung calls in `famine` |
|---|---|---|
| After a second | 82; 80; 80 | None on seeds 5 and 6 |
| **Beyond 20 rounds** | 95; 95; 93 by itself, and 100; 98; 99 with [the slack](9000-slack-for-a-new-load.md) | None on seed 1, nor on 5 and 6 with [patient drafts](9002-drafts-that-wait-for-silent-hubs.md) |
| None, but a pressure that rises from 20 rounds to 32 ("Try a rising pressure in place of the cut of a spent world") | 97.6; 99.6; 100 with the slack | 0; 0; 0; 0; 6; 54 on seeds 1 to 6, and 2 on seed 5 in another form |

We had hoped to delete the cut. But the rising pressure takes two seconds to build, and a contested round in a famine has only half a second to spare.

## Rounds that wait for processors passed for full lines

Admission takes the bytes of overdue rounds off what the lines carry. On seed 2 of *full*, 2,021 of 3,860 refusals came while it did so, and 1,796 while the rations grew back. **A world that skips half of its rounds now allows eight hops' slack before a round is overdue.** That reason then appeared only beside a true shortage of time.

## A repeat that had no room

A parcel that too few hubs acknowledge is signed again with all those after it. The repeat was dropped if it exceeded the round's allowance, as 11 parcels did where 5 had room. The busiest publisher then learnt of its loss from the sealed round, and stamped over 500 calls again, most of which had expired.
**While the world skips rounds, repeats are now held only to the ledger's limit.** Restamped events on seeds 2 and 4 of *full* went from 515 and 568 to 0 and 39. Our first form asked for half of the rounds to be skipped, and changed nothing, since the loss comes before that.

## What is left

*Full* is at the edge of its processors, and its runs differ more by chance than by these last two changes. With all of 9000 to 9003, seeds 1 to 4 accepted 90, 97, 99 and 94%, with p99s of 3,908, 3,062, 2,928 and 3,528 ms. Seed 1 had a contested round and 26 hung calls, where the same build without one change of heartbeats had 100% and 2,091 ms.
On seed 4 the peers were short of time with over 20 rounds unsealed, so that world did not keep up. Only cheaper peers cure that.
