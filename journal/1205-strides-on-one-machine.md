# 1205. Strides on one full machine

**The problem.** One machine of 32 cores runs 160 real peers at a p99 of 717 ms. With 200 it was only 60% busy, and yet the p99 was 1,465 and 2,161. The world had gone to the longest stride, and stayed there.
All peers get a round's parcels and certificates at the same moments, so a longer stride makes each burst longer, and the slack does not fall.

These are real runs of 200 peers for 18 s with `--genesis`, on seeds 13011 and 13012. Under 0.2 cores were stolen.

| Slack at which the stride doubles (rounds) | Longest tick | p50 (ms) | p99 (ms) | Share of a core |
|---|---|---|---|---|
| 0.15 and 0.4, as before | 25 ms | 887; 795 | 1,454; 1,741 | 8.6%; 10.0% |
| 0.15 and 0.4 | 6 ms | 839; 755 | 1,324; 1,174 | 9.5%; 10.0% |
| 0.15 and 1.2 | 25 ms | 794; 753 | 1,482; 1,285 | 10.2%; 9.8% |
| 0.15 and 1.2 | 6 ms | 746; 768 | 1,509; 1,555 | 10.6%; 10.7% |
| 0.5 and 1.5, and so mostly no stride | 12 ms | 899; 930 | 1,385; 1,210 | 12.1%; 12.2% |

The last three rows also halve the stride at half of those figures, and not at 0.3. Shorter ticks and a later second doubling each gain about 50 ms at the median. We chose 0.15 and 0.9. The shorter ticks were taken back with [the repair of `famine`](1204-a-thousand-real-peers.md#three-of-those-went-too-far).

With a stride of two, most half seconds have a p99 of 900 to 1,000 ms. The run's p99 comes from one or two stops of about 0.6 s, which were not traced. They look like contested rounds.

**240 peers at a p99 of 1 s were not reached.** That needs about 7% of a core for each, and [signatures and the kernel alone take more](1221-where-a-peers-time-goes.md).

With 175 peers and real joins, run in turn on seeds 13201 to 13203, `80f93c14` had a p99 of 1,058, 1,200 and 1,022 ms, and `77618c8e` of 2,611, 1,805 and 3,983. Under a core was stolen.
