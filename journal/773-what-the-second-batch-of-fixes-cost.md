# 773. What the fixes of `murmuration/8` cost

Each entry from 620 on has its own cost. This is their sum on the reference workload: `skyreach` for 10 s among 1,000 simulated peers, on seeds 1 to 3.

| | `d3b0cf7` | `b3cfced` |
|---|---|---|
| p99, in ms | 663, 662, 669 | 662, 663, 671 |
| Upload, in payloads | 2.28, 2.31, 2.32 | 2.29, 2.31, 2.32 |
| Misses and hung calls | None | None |
| The simulator's processor time for all three, in s: median and range of three runs | 826 (820 to 836) | 824 (808 to 846) |

Both fail the scenario's limit of half of a line on seeds 1 and 3, with 54 to 60%.

`d3b0cf7` also ran for 40 s among 10,000 simulated peers, on seed 9301. It had no miss in 784 million owed deliveries and no hung call. Its p99 was 850 ms, and it took up to 67% of a line. That was not repeated with these fixes.
