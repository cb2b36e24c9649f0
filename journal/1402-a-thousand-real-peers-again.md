# 1402. A thousand real peers again

**The question.** In [1204](1204-a-thousand-real-peers.md) all misses came from peers on full machines that never caught up. A model showed that [hubs which had resigned were still sent their work](1401-hubs-that-resign.md),
which grows with the number of hubs, and so cannot be seen on one machine. Do 1,000 real peers now run without a miss, and what is left of their tail? The machines are as before: 48 of 8 cores.

These runs have real joins. *Stolen* gives the cores that other tenants took from the median machine and the worst. The first run and the last had other machines than the two between, so the rows do not isolate a change.

| Build | Seed, seconds | Stolen | p50, p99 (ms) | Hung calls | Misses |
|---|---|---|---|---|---|
| With 1401, and traced | 14101, 120 | 0.8, 2.6 | 845, 1,467 | 76 | 1,348 |
| `4fc244ef`, which has the next two cures | 14102, 180 | 0.5, 1.8 | 688, 1,115 | 132 | 43,430 |
| The same, traced | 14101, 90 | 0.3, 2.1 | 703, 1,146 | 0 | 0 |
| `a0ed0045`, traced | 14101, 176 | 0.4, 2.8 | 695, 1,099 | 91 | 779 |

No run had a violation, and every event reached everyone in the end. The second had all its misses in its first 40 s. In its last 80 s, each 20 s had a p99 of 806 to 826 ms.

**A wrong guess.** The traces seemed to show five peers on healthy machines that stayed 2 to 3 s behind. They had restarted, and a replayed round's age was the age of the process.

## Half busy is not slow

In the first run the usual voter had about 5 ms of slack. Any slack at all counted as a slow world, in which peers stop avoiding slow hubs and a peer's own slack may set its stride.
So two in five peers used a stride, which saves nothing until all do. The world now counts as slow only from 0.12 rounds, and in the third run under a tenth of the peers had a stride.
The simulator has no such middling slack, and showed no difference.

## Slow publishers

With 5% of 250 simulated peers on full machines, those got each round only 100 ms late, and yet the p99 was up to 2.6 s. A publisher that is short of time paused for four turns between signatures, and a busy one then built a backlog, which everyone waits for.
It now pauses only in a slow world.

| Four seeds, p99 in ms | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Before | 1,258 | 2,594 | 1,512 | 1,301 |
| Hubs that are a round slower than the rest resign, up to a sixth of them (`ab231bee`) | 1,258 | 2,671 | 1,471 | 1,514 |
| The same from half a round | 1,287 | 2,697 | 1,466 | 1,390 |
| **No pause** | 1,225 | 1,613 | 1,287 | 1,164 |

## Parcels that one hub reports

The third run's p99 came from three stops of 0.4 to 0.6 s. In 24 of its 949 rounds the drafts differed widely, and in 19 of those over parcels that had one reporter. Such a parcel had just made the cutoff at one hub, whose report was then late.

The simulator has too few splits to compare cures. So the fourth run switched two on and off every 40 rounds, which gave each row about 435.

| | Parcels with one reporter | Parcels repeated | A hub has the proof after (ms, p50 and p99) |
|---|---|---|---|
| Neither | 225 | 456 | 534, 579 |
| Drafts wait half a round longer for a hub that has lately had such a parcel | 232 | 490 | 538, 588 |
| **Parcels leave 14 ms sooner** | 15 | 53 | 529, 564 |
| Both | 20 | 54 | 533, 564 |

No round of that run was split, so it shows that the cause is 15 times rarer, and not that stops are. The price is 14 ms for every call. The longer wait was removed: in `famine` all ten runs with some form of it had a contested round, and neither of two without.
We suppose that it spreads the drafts out in time, so that more reports fall between them.

**Not built.** Leaving out parcels with one reporter would move the trouble to those with two, which are five times as many.

**What is left** are the peers of the one or two machines that lose over 2 of their 8 cores. They are 2 to 4% of all, and so set the p99. Which of their roles holds them back has not been traced.

**The last question** is what the final build does on those machines, and whether twice as many carry 20,000 real clients besides.
[The benchmarks](6601-benchmarks-of-many-commits.md#on-a-thousand-real-peers) have the second run. The first, of `fc16d116` on seed 14104, had a p50 of 696 ms, a p99 of 1,146, 58 hung calls and 3,764 misses, with 0.5 and 2.4 cores stolen. It still had a stop of 0.6 s, and its p99 was no better than before. All its misses were at peers of one region and one kind of line, so probably at a single peer.
**A p99 of 900 ms with no miss was not reached.**
