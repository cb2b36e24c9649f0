# 5200. The interval follows the wait for the processor

**The problem.** 240 real peers on 32 quiet cores had a p99 of 1.6 to 3.6 s, in waves, with the machine three quarters busy. Among [5,000 real peers](4900-where-the-time-goes.md), late packets doubled the stride although the median machine was half idle.

## The trace

These are real runs of `skyreach` for 16 or 20 s on a quiet machine of 32 cores, one each. A quarter of the peers logged their signals twice a second. *Hop* is three times the median neighbour's delay above its least, which set the stride. *Alarm* is how late the median peer's timer woke it, and is 1.2 to 1.5 ms when idle.

| Peers | Rounds skipped of 16 | p50, p99 (ms) | Hop (ms) | Alarm (ms) | From a round's end to its seal (ms) |
|---|---|---|---|---|---|
| 100 | 0 | 607, 932 | 15 | 1.6 | 480 |
| 175 | 0 | 596, 732 | 16 | 2.0 | 470 |
| 175 | 8 | 661, 888 | 15 | 1.7 | 490 |
| 240 | 0 | 3,020, 6,867 | 70 | 15 | 1,800 |
| 240 | 4 | 824, 1,124 | 24 | 4.8 | 600 |
| 240 | 8, on two seeds | 817, 1,136; 790, 1,323 | 21 | 3.9 | 570 |
| 240 | 8, with ticks as short as ever | 862, 1,200 | 23 | 5.2 | 610 |
| 240 | 10, with ticks as at 8 | 762, 1,150 | 17 | 2.1 | 520 |
| 240 | 12 | 848, 1,356 | 18 | 2.1 | 540 |
| 240 | As the old rule chose, on two seeds | 1,340, 3,628; 966, 2,009 | 18 to 79 | 2 to 12 | 550 to 1,670 |

It showed four things.

1. **The first wave is the start of the load.** The old rule took 2 s to double the stride, and the queue of those seconds took 3 s to drain. A try of a shorter stride, which [we had blamed](4201-a-truer-yardstick.md), made a second wave in one run of the two.
2. **Late packets say little.** They rose from 16 to 21 ms between a calm machine and a crowded one, and a jittery path gives as much. The alarm's lateness above its idle value rose fourfold, and no path affects it.
3. **Doubling is too coarse.** The machine needed a quarter fewer rounds, and each try of all of them overloaded it.
4. **A late tick cost a whole stride.** A publisher had 6 ms of grace to sign, so with a stride of four the p99 of the wait for a round's end was 800 ms, and not 450.

## The design

Publishers skip 0 to 12 rounds of each 16, in a nested order. The number is proportional to the median voter's wait for the processor. It rises at once, and falls slowly and only with a margin of two. A load that has leapt gets half of the rounds for its first 1.5 s. A publisher signs sooner by four of its own waits. Late packets still give each wait its slack.

| Simulated, [`one-machine`](../scenarios/models/one-machine.toml), 240 peers, seed 2 | p99 (ms) |
|---|---|
| The old rule, 16 s | 1,597 |
| An integrator on late packets, 16 s | 1,681 |
| An integrator on the alarm, which reacts in half a second, 8 s | 1,506 |
| **Proportional, with the slow start and the earlier signing,** 10 s | 1,003 |
| The same without the slow start | 1,629 |
| The same without the earlier signing | 1,321 |

**A wrong guess** was that a quick reaction would do. Four rounds are on their way before any peer can feel them, and a machine that is nearly full drains slowly.

## Real runs

These ran in turn for 25 s, with real joins, two votes, and at most half a core stolen. Every call was accepted, and none hung or missed. The new build had no margins yet.

| Peers | Seed | `27f454bb`: p50, p99 (ms) | New | Rounds skipped |
|---|---|---|---|---|
| 240 | 52011 | 874, 2,440 | 808, 1,076 | 7 or 8 |
| 240 | 52012 | 911, 1,576 | 797, 1,093 | 7 or 8 |
| 240 | 52013 | 885, 1,816 | 769, 1,053 | 7 or 8 |
| 175 | 52011 | 636, 866 | 620, 799 | 0 to 4 |

All four new runs met every condition of the scenario, and none of the old ones of 240 did. A control that was twice as sensitive skipped 8 to 12 rounds, and had 1,405 and 1,182 ms on the first two seeds, with a core stolen.

**The margins came from a model,** which is now the unit test: a machine with a steeper queue that shows a second late. Without them it fell from 8 skipped rounds to none at the end of the slow start, and then swung by up to 8 rounds every 4 s. A taper of the slow start and a slower rise each cured neither.

## What was not done

- Seal times were not used as the signal. They rise as well for a slow hub or a long path, which fewer rounds do not help.
- A timer that is always late, as on Windows, is allowed for up to 10 ms. That has a unit test, and was not run on Windows.
- The run of 5,000 was not repeated. Its machines also waited for cores, so they may still skip some rounds.
- **The bytes of a round are still set apart,** by rations, the warning of a surge and the relief of narrow downlinks. Each answers to lines and not to processors.

## With one vote, 240 peers are slow again

The real runs above had two votes. After the merge with sealing on one vote, `one-machine` with 240 peers had these p99s, in simulated runs of 10 s on seeds 2 and 7.

| | Seed 2 | Seed 7 |
|---|---|---|
| As merged | 1,945 | 1,789 |
| No race for a fast proof while a third of the rounds are skipped, unless backers are always in time | 1,555 | 1,697 |
| No race at all | 1,017 | 1,520 |
| A slow start that skips 10 rounds | 1,790 | 1,632 |

The wait for the processor rises twice as fast at the start of the load, and one or two rounds are contested. So the race probably costs more than such a machine has to spare.

The only real runs of the merged code, for 20 s, were on a machine that lost 5 to 11 of its 32 cores to other tenants. They cannot be compared with those above, and all failed.

| Peers | Seed | As merged: p99 (ms), hung calls | With no race while a third of the rounds are skipped |
|---|---|---|---|
| 240 | 52021 | 7,856, 5,738 | 6,174, 442 |
| 240 | 52022 | 23,065, 23,691, and 4 million misses | 13,405, 20,398 |
| 175 | 52021 | 1,906, 0 | |
| 120, of which 30 shared two cores | 52021 | 2,889, 102, and 887 misses | |

## When skipping is not enough

In [`famine`](../scenarios/famine.toml) the world skips twelve rounds within a second, and seals still take over 2 s. One contested round then hangs calls. These are simulated, and each row adds to the one above.

| | Hung calls on seed 1 | Accepted |
|---|---|---|
| Calls wait half as long to be stamped in such a world | None at first, and 618 after other changes to the vote | 100% |
| No race while over half of the rounds are skipped | 24 | 100% |
| The busiest publishers are cut while a round is a second late | 0, as on seeds 2 and 3 | 96% |

The p99 is still 3.0 to 3.6 s, so that test has little margin.

**The next step** is to stop the race already while a third of the rounds are skipped, and to time that on a quiet machine.
