# 4201. A truer yardstick

**The problem.** A report gave a p99 and did not say where the time went. The simulator hung calls that a real peer takes, and showed half the real p99 on a crowded machine. The gate's fault scenarios ran at 30 peers, where there are no hubs.

## Stages

Each peer now counts how long each stage of a round took, and what each slow round waited for. The counts are always on, and decide nothing: a seeded run has the same digest with them. Simulated and real runs report them in one form.

## Two faults of the simulator

- **A saturated peer never took a call,** because its timer was always due first. It now takes calls before the timer. Hung calls in `closed-doors` fell from 84 and 53 to 0 and 8 on two seeds, and in `wave-on-thin-lines` from 256 to 3.
- **Every peer had 10 s to catch up,** whatever it had missed. It now has twice the time that the missed payload needs in its spare downlink, if that is longer. This loosens the checker for thin lines.
  [`long-nap`](../scenarios/known/long-nap.toml) still has 1,508 misses with a grace of 26 s, so it is also a real fault: live traffic of 1.8 times the payload fills its 4.8 Mbit/s, and leaves nothing for catching up.

## The gate

The step `hubs` runs 14 fault scenarios at 80 peers, and those of `scenarios/hubs` at up to 200. A test resumes 72 seats that the program of 01a52e50 left in the middle of a vote, with real signatures and in virtual time. `scripts/store-old-council` made them.

## Calibration

Real runs of `skyreach`, for 30 s on a quiet machine of 32 cores, without link-time optimisation, on seeds 61001 to 61003. Each cell is p50/p99 in ms. None had a miss, a hung call or a violation.

| | 175 peers | 240 peers |
|---|---|---|
| Real, 01a52e50 | 639/810, 628/815, 596/728 | 975/1,839, 788/1,667, 843/1,722 |
| Real, with the cures of [4202](4202-keeping-a-starved-peer-level.md) and most of [4203](4203-what-only-this-peer-can-send.md) | 735/965, 610/759, 602/758 | 998/2,187, 778/1,786, 855/1,713 |
| Simulated, as it was | 658/815 | 754/1,073 |
| With longer waits on the old curve | 767/1,989 | 1,010/1,969 |
| With more burstiness on the old curve | 679/898 | 771/1,084 |
| **With a steeper curve,** as in [`one-machine`](../scenarios/models/one-machine.toml) | 667/827 | 882/1,531 |

The first real run in three of those four cells lost 1.2 to 1.9 cores to other tenants.

No waits fitted both sizes on a curve that was measured on 8 cores. With more cores, queues form later and more steeply, so the curve's power now grows with the cores. Machines of up to 8 are as before.
Those simulated rows are single runs of 20 s, on the seed that was used for tuning. Runs of 30 s on other seeds gave 661/839 and 667/839 at 175 peers, within a quarter of the real ones.
**At 240 peers the fit is not confirmed.** The one other run that was finished gave 847/2,525, whose p99 is 47% above the real one on that seed.

| p50, p90, p99 at 240 peers | Real, seed 61002 | Real, seed 61003 | Simulated |
|---|---|---|---|
| From the call to its round's end | 196, 360, 736 | 228, 360, 560 | 216, 424, 688 |
| From there to the draft | 200, 288, 528 | 204, 336, 608 | 212, 312, 424 |
| From there to synced | 576, 928, 1,280 | 608, 1,120, 1,376 | 640, 1,088, 1,280 |

## Open: the cures gain nothing at 240 peers

The real machine is only three quarters busy, rounds go in strides, and the median stages are nearly calm while the p90 is far off. The simulated run shows waves: seconds 2 to 5 and 12 to 15 have a p50 of 1,200 to 1,300 ms, and those between have a p50 of about 720 and a p99 of about 940.
The likely cause is that the world tries a shorter stride again and is overloaded by it. That is not traced. Log the stride by second first, and then try keeping the first stride for longer.
