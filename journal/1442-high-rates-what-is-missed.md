# 1442. High rates: what is met, and what is missed

All runs are simulated, with the processor charged. Each figure is from one short run. [The benchmarks](6601-benchmarks-of-many-commits.md#high-rates) have the rows, and [1240](1240-reliable-trees.md) and [1241](1241-a-crowded-world.md) the earlier trials.

## 5,000 events a second

Among 3,000 peers the p99 was 917 ms, over 6 s. **The limit of half a line is missed,** at 62%.

**Roofline.** One copy of the stream takes about 6 Mbit/s. On a line of 50, three children take 36% and four take 48%, before any name, answer or vote. Three give the trees 1.8 places for each peer, so the limit can be kept.

**Tried** (`12b1d599`, removed). A parent keeps a fifth of the stream back for answers, in place of 80 KB/s. It also gets no allowance for a wavering stream while it sends over half of its estimate. The two were measured only together.

| 600 peers, 8 s, seed 14403 | p50, p99 (ms) | Upload | Most of a line |
|---|---|---|---|
| Without (kept) | 607, 745 | 1.82 | 59.6% |
| With | 609, 745 | 1.87 | 57.3% |

Six peers were over a half in each run. With the trial, four of them had measured their lines at 103 to 107%, where 90 is meant, and so kept four children. Two were feeders, which began with five.
A train of 64 packets lasts about 10 ms on such a line, so we suspect that a small excess builds less queue than the 4 ms that count as noise. A longer train for fast lines was not tried. The busiest peer of the 3,000 was not traced, and may be a hub.

## 10,000 events a second

**Missed.** The best run has only 300 peers, for 6.5 s, with the capacity raised: 98.9% accepted, and a p99 of 1,099 ms. Callers had to retry 4% of the calls. 3,000 peers for 30 s were not run, and would take about three hours of a core.

**Roofline.** A copy takes 12 Mbit/s, and the mean line has 35. Within a half, only the lines of 50 can feed anyone, and each has two places. That is 1.2 for each peer, and six levels below the feeders among 3,000.

## Twice the capacity

With the default settings, 200 peers were offered 20,000 events a second, where the capacity is about 9,700. They accepted 9,738 a second, and 99.6% of the refusals came within a round. That meets the target, but 16 calls hung, and 11 of 144 rounds were contested.

## Large payloads

300 peers were offered about 60 events of 16 KiB a second, and accepted 99% of them, which is 0.93 MB/s. Admission aims at 1.2 MB/s at most. No higher rate was tried.

## Lines of 15 Mbit/s

**Trees are still not built there.** 300 peers gossiped 3,524 events a second of the 4,000 offered, at a p99 of 2,728 ms. Half of each line could carry one copy of about 6,300.
Trees need a new class of line in the roster, and hubs that send less: at 5,000 a second the mean hub alone would fill such a line.

## Probes in heavy jitter

In `regressions/noisy-timers`, with 45 ms of jitter, honest peers on 50 Mbit/s estimate anything from 50 KB/s to 6 MB/s. Jitter often passes for a queue in a train of 30 ms, and two such probes running halve the rate.
The peers that stay at the floor are the three cheaters, whose false timers come back to them as echoes. The one run that failed had no honest peer there.

| Trial | Seeds | Rounds that honest peers spent under 300 KB/s, without and with |
|---|---|---|
| A queue of under about three times the noise cannot lower the rate | 0 to 14 | 1,766; 2,752 |
| The probe that may confirm a fall is up to three times as fast, by the noise (`12b1d599`) | 0 to 11 | 893; 330 |

The second is promising. It was left out because it changed no p99 there, and has not been tried on narrow lines, which it could overrate.

What is still open has an expected failure, `known_issue_jitter_makes_a_peer_take_its_uplink_for_slow`.
