# 971. What the fixes of `murmuration/9` cost

Each entry from 800 on has its own cost. This is their sum on the reference workload: `skyreach` for 10 s among 1,000 simulated peers, on seeds 1 to 3.

| | `b5b0f19` | `188c5e0` |
|---|---|---|
| p99, in ms | 662, 663, 671 | The same |
| Upload, in payloads | 2.29, 2.31, 2.32 | The same |
| Misses and hung calls | None | None |
| The simulator's processor time for all three, in s: median and range of three runs | 666 (642 to 675) | 664 (656 to 677) |

Both fail the scenario's limit of half of a line on seeds 1 and 3, with 60 and 57%.

That workload hardly touches these fixes. They cost time after restarts and long cuts, which [861](861-members-that-asked-no-witness.md) and [925](925-a-search-for-false-stops.md) measure.
