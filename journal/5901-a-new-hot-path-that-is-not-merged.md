# 5901. A new hot path that is not merged yet

**The problem.** Five changes to the hot path were built side by side: one vote, rounds that end early in small worlds, an interval that follows the processor, faster trees, and cures for the storms of a start.
Each gained by itself. Merged, they did not pass every fault test, so they are in this history only, at `5b093f0e`. That commit has their code, their docs and their journal entries, 5000 to 5400, 5800, 5840 and 5900.

| Each change alone, p99 in ms | Before | After |
|---|---|---|
| Early ends: 20 real members on loopback | 133 to 135 | 37; 38; 36 |
| Early ends: 8 real friends, 40 ms apart | 257 to 279 | 156; 171; 173 |
| The interval: 240 real peers on one machine | 2,440; 1,576; 1,816 | 1,076; 1,093; 1,053 |
| One vote: 3,000 simulated peers, one seed | 709 | 630 |
| One vote and the trees: 10,000 simulated peers | 788; 840; 761 | 810; 686; 747 |

**The costs.** A busy small world takes two to three times the upload, processor time and log. Among 10,000 peers the busiest line rises from about 50% to between 61 and 78%.
On a machine that is short of processor time, the race for one vote undoes most of the interval's gain: 240 simulated peers went from about 1,000 ms to about 1,900.

**What failed last.** Each cure moved every seeded run, and three passes of the whole suite each found other failures. In the last, these two cases of `open_bugs_fail_as_listed_and_fixed_ones_pass` stayed open:

- `heal-split` at 100 peers misses `recovery.live_ms`, in one of its two variants.
- `known/flooders` at 60 peers misses `accepted_share` and `unrefused_share`.

The commit's last change, which lets a peer that has just stood still ask again for a set, was run only on `stop-and-go`.

**The options.** Marking those cases as expected failures would have weakened tests that pass today. Turning each change off would have moved the runs again. So the tree stays as it was.

**To go on,** take the tree of the newest commit of that line, since it already has all that this one has but for this entry. Cure the two cases, and then change nothing else before the whole suite has run.
