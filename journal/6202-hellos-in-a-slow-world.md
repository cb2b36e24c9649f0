# 6202. Hellos in a slow world

**The problem.** In [`storms.rs`](../crates/lab/tests/storms.rs), 80 starved peers that start at once must be live within 36 s. After unrelated changes had moved its runs, seed 2 was not. All runs here are simulated.

**The trace.** The seats' prevotes on the first round with hellos were divided, 67 to 13 on that seed and 51 to 29 on seed 7. That round was the last of its batch, so 15 empty rounds rode with it. Later rounds were certified first, the seats timed out, and all 16 [fell back one by one](5101-which-rescues-pay.md#what-to-build-next).
That load made each step take 2 to 7 s, and so every further attempt timed out as well. We take it that some hellos reached only some hubs in time, since their lead allows for no slack.

| Change, in a slow world | Seeds | Not live in 36 s | Seeds with a contested round |
|---|---|---|---|
| None | 32 | 2 | 13 |
| Hellos are said earlier by three times the slack | 32 | 1 | 11 |
| **By four times** | 32 | 0 | 9 |
| By six times | 32 | 2 | 16 |
| By four times, and both of the next row's changes | 32 | 0 | 10 |
| Seats' patience grows by six times the slack, and hubs wait eight times that before they call a split | 32 | 2 | 14 |
| Waits of up to 4 s count toward a seat's patience | 12 | 2 | |
| A lull's first hellos go in the next batch's first turn | 12 | 1 | 5 |

**This is weak evidence.** None of 32 against two could be chance, the number four was chosen on these seeds, and [5100](5100-a-start-that-never-ended.md#what-failed) found no clear gain in a longer lead. The slowest start took 34 s, and the median one grew from 19 s to 21.
The test's three seeds start after 22, 17 and 24 s. **The cliff is still there,** and any change that moves these runs may find it again. The cure is for empty rounds to fall back under one signature.

**Wrong guesses** were that the seats were too impatient, and that hubs called the split too soon. Each is true of the trace, and curing either changed nothing.
