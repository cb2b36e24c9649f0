# 5900. Merging five changes to the hot path

**The problem.** [One vote](5000-the-rules-of-one-vote.md), [the cures of a start](5100-a-start-that-never-ended.md), [the interval](5200-the-interval-follows-the-processor.md), [the trees](5300-seats-near-the-top.md) and [early ends](5400-rounds-that-end-early.md) were each measured alone.
Merged, they failed 14 of 1,313 tests in virtual time. The cures for those moved every seeded run again, and six more tests or scenarios then failed. All runs here are simulated.

## Faults that the moved runs found

| Test | Cause | Cure |
|---|---|---|
| Strangers' late parcels | A leaver's parcel had the log read at once, and so did each of 4,096 strangers' | One early read between two reviews |
| A replay among strangers | An older fault: a lying former voter got the first piece every time | [575](575-what-followers-and-strangers-can-still-hold-up.md) |
| `heal-minority` at 80 peers took 5,763 ms, where about 2,100 is usual | An older fault. A suspect was level at round 274, and answered for round 290, half a window past its head. It was evicted at 288, and had to join again | Beyond a full mesh, a suspect's first answer is for the last round that can save it, if that is sooner |
| `market-day` had 1,686 misses | It came with a change to the slow start that was meant to spare only light loads, and that also made it sooner under heavy ones | That part was taken back |

**A wrong guess** was that `heal-minority` had been marginal, or had met the new pacing of joins. Switching four changes off in turn showed only that the slow start moved the run. The trace showed the race.

## What passes by chance

- **`market-day`** had 5, 0, 18 and 0 hung calls on its one seed under four builds, and misses under the third. Why it can miss is not traced. It has left the list of known failures only because that must match.
- **The outage with a fifth of the links dead** accepted 98.2% of its calls under one build, where it needs 99. That is not traced either.
- **Two expected failures stopped failing** with no cure aimed at them: five seats that wait for three rebooted ones, and a slow newcomer's refusals. Both are now plain tests with the same seeds and bounds. The faults are probably still there.

## Tests whose premises changed

- `delays_alone_never_split_the_vote` demands over 20 contested rounds, and had 15 among four peers. It now goes on until it has them, and is never shorter than before.
- A page's second visit could begin before the first had stored its snapshot. The test now waits for that. The cause was read, and not reproduced.

No other model has checked those two changes, or the first three cures.

## The link protocol

It is now 11, since two bytes of a heartbeat have changed their meaning and six messages are new. Keeping 10 would have let old peers connect and misread those.
