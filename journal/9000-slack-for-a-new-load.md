# 9000. Slack for a new load

**The problem.** On busy machines the first seconds of a load set the p99. The slack comes from heartbeats, so it lags the queues by a second. Meanwhile hubs' reports leave late, hubs draft without them, and the drafts differ.
An earlier model traced two real runs of 240 peers. Each had one contested round, the load's fourth and its tenth, while the slack was 15 and 6 ms.

**The rule.** While the stream has just leapt and a peer's own wait for its processor calls for skipping rounds, its slack is at least 0.6 rounds. It does not count as sluggish for that.

The first trial had no floor on the wait, and did count as sluggish. These are its p99s in ms, with semicolons between seeds.

| | Unchanged | The first trial |
|---|---|---|
| 240 real peers on 32 cores | 4,367; 1,351; 2,063; 3,165; 1,376; 1,636 | 1,339; 1,169; 1,154; 1,289; 1,465; 1,476 |
| 300 real peers | 4,930; 4,948; 5,978 | 2,720; 2,844; 1,805 |
| 175 real peers | 840; 802; 820 | 809; 812; 868 |
| Simulated `one-machine`, 5 s, seeds 2 to 4 | 2,012; 1,701; 2,191 | 1,100; 1,191; 1,364 |

## Why it failed two fault tests

Four calls hung when all hubs began to lie. A sluggish peer does not give silent hubs up, and the test passes once a new load no longer counts as sluggish.

The starved publisher's test failed because about a tenth of the idle peers took the slack too. Their waits of under a millisecond passed for a queue. All figures from here on are simulated, and include [that publisher's own cure](9004-three-seeded-runs-of-version-4.md#the-starved-publisher).

| A peer takes the slack | p99 of `one-machine`, seeds 2 to 5 | p90 until the round's end beside a starved publisher, of 210 allowed |
|---|---|---|
| At any sign of a queue | 1,077; 1,200; 1,109; 1,226 | 228 |
| Once the world skips rounds ("Try slack for a new load only once the world skips rounds") | 1,633; 1,261; 1,274; 1,462 | 208 |
| At any sign for three rounds, and then only if the world skips (6 s) | 1,088; 1,195; 1,118; 1,149 | 216 |
| **At a wait of 1.5 ms, where skipping begins** | See [9002](9002-drafts-that-wait-for-silent-hubs.md) | 196 |

Our first guess was the world's word, on which peers agree. It comes a round or two later, and those are the rounds that matter.

**What is left.** The 60 ms are a constant. Where machines are 95% full, the true figure reaches 130 ms before heartbeats show it, and one run in about four still has a contested round.
