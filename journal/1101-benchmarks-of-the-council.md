# 1101. Benchmarks of the council, before and after hubs

This is every run up to commit 97098353, with the failed ones. [The benchmarks](../docs/benchmarks.md) keep only the latest of each.

From the publish call to ordered delivery, at 2,000 events/s, across five regions, on home uplinks, with 1% loss and 5% churn a minute. Upload is in multiples
of the payload stream, which is 1.6 Mbit/s. Each row is one run. No run on this page had two orders, two worlds, a duplicate or a false event.

Most runs are from before the fixes of bugs that followed `5cee468`. [The last section](#what-the-fixes-cost) has what those cost, and [the known issues](../docs/known-issues.md) what still fails.

## With hubs and trees

Simulated, with `murmuration-lab sim scenarios/NAME.toml --peers N --seconds S --seed K`. Seeds from 9201 ran at `3f02d52`, and those from 9101 on commits between `2420689` and that.
No run had a violation. A run of 10,000 peers takes about 13 s on 8 cores for each simulated second.

| Scenario | Peers | Seconds | Seed | p50 (ms) | p99 | Upload | Notes |
|---|---|---|---|---|---|---|---|
| **`skyreach`** | 10,000 | 150 | 9103 | 629 | **727** | 2.16 | **Failed:** one peer gave 57% of its line. A leaf sends 110 kbit/s. The slowest live call took 2.2 s |
| | | 150 | 9102 | 629 | **791** | 2.17 | **Failed:** 61%. One round was contested |
| | | 100 | 9201 | 626 | **736** | 2.15 | **Failed:** 64%. The slowest live call took 1.5 s |
| | | 100 | 9202 | 622 | **773** | 2.15 | **Failed:** 60%, on a line of 5 Mbit/s. One round was contested |
| | | 40 | 9301 | 653 | **850** | 2.17 | At `d3b0cf7`. No miss in 784 million, and no hung call. **Failed:** 67% of a line |
| | | 40 | 9402 | 661 | **853** | 2.19 | At `0fd4c6c`. No miss in 790 million, and no hung call. **Failed:** 72% of a line, and the worst peer's p99 was 2,069 where 2,000 is allowed |
| | | 10 | 9401 | 697 | 834 | 2.16 | The same figures at `ef6dd35` and `dc61759`. No miss. **Failed:** 81% of a line in so short a run, and 2,521 at the worst peer |
| at 20 events/s | 10,000 | 40 | 9115 | 607 | 713 | 0.51 Mbit/s | |
| at 6,000 events/s | 3,000 | 20 | 9116 | 661 | 813 | 1.89 | All accepted. **Failed:** 84% of a line |
| at 8,000 events/s | 3,000 | 20 | 9117 | 704 | 3,094 | 1.94 | **Failed:** 95% accepted |
| `hitches` | 10,000 | 60 | 9204, 9104 | 653, 649 | 872, 950 | 2.18 | 759 and 864 for the peers that it does not strike |
| | 3,000 | 60 | 9212, 9108 | 609, 620 | 809, 830 | 2.25 | |
| `dropouts` | 3,000 | 60 | 9107, 9211 | 655, 663 | 973, 1,222 | 2.16 | |
| `shared-uplink` | 3,000 | 60 | 9119, 9210, 9109 | 620 | 841, 1,391, 1,969 | 2.26 | **Failed** on the last two, with two and three contested rounds |
| `stale-views` | 10,000 | 50 | 9203 | 829 | 1,435 | 2.70 | |
| | | 60 | 9114 | 825 | 1,689 | 2.73 | **Failed,** with misses. This was before newcomers could reach a lasting contact through others |
| `region-lost` | 10,000 | 60 | 9118 | 657 | 901 | | At its own 200 events/s |
| `peak-power-loss` | 3,000 | 30 | 9207, 9110 | 635 | 1,780, 2,682 | 2.35 | In the 10 s after. **Failed** on the second, with 3 hung calls |
| `cheaters` | 400; 1,000 | 60 | 9205; 9206 | 1,286; 1,410 | 2,780; 2,682 | 6.9; 7.4 | **Failed:** 14 and 16 hung calls. Seeds 9111 and 9112, earlier, had 5,599 and 3,649 at 400 |
| `hubs-lost` | 1,000 | 30 | 9209, 9106 | 1,150, 1,215 | 3,060, 3,828 | 3.34 | No hung call |
| `hubs-lie` | 1,000 | 30 | 9105, 9208 | 1,480, 1,455 | 6,536, 6,283 | 4.18 | 83 and 562 hung calls, all in the first 10 s. **Failed** on the second |

One pass of most other scenarios at 400 peers, with seed 77, also failed `bloat`, `clock-skew` (events sorted 1,124 ms from their place), `home-routers`, `idle`, `partitions`, `heal-split`,
`heal-minority` and `stale-views-20`. It was made before the last fixes. Of those eight, five still failed when they were run again.
At `b5b0f19`, simulated, with 400 peers and seed 77, `home-routers` and `stale-views-20` passed, and so did `peak-power-loss`. `partitions` **failed,** with [25 hung calls](912-calls-that-hang-while-a-cut-flaps.md). It passed at `7dbe54a`, by chance.

**160 real peers** on ten machines of 8 cores, for 40 s at 2,000 events/s, old (`1ffac38`) and new (`2420689`) in turn, with the scenario's network below QUIC. Up to 2.6 cores of a machine were stolen.

| | Seeds | p50 (ms) | p99 | Upload | A peer's share of a core: mean, most |
|---|---|---|---|---|---|
| Old | 921, 922, 923 | 787, 740, 747 | 948, 868, 877 | 2.56 | 17%, 51% |
| New | The same | 619, 614, 628 | 849, 788, 873 | 2.38 | 16%, 47% |
| Old, with 16 busy loops on each of two machines | 924, 925, 926 | 1,581, 1,572, 1,715 | 6,838, 7,577, 6,841 | 3.0 to 3.6 | |
| New, the same | The same | 1,351, 875, 902 | **12,803, 7,695, 10,343** | 3.0 to 3.3 | |

The calm runs had no miss. All six starved runs had misses and hung calls, and in one of the old ones a peer had not caught up by the end.

## Before hubs and trees

All that follows is from the earlier spread, and the sections on regions and scenarios have not been repeated except as above.

| Run | Seed | Misses | p50 (ms) | p99 | Slowest | Mean upload | Verdict |
|---|---|---|---|---|---|---|---|
| **10,000 simulated peers,** 150 s, at `8586bdf` | 704 | 0 of 2.9 billion | 741 | **844** | 2,872 | 3.12 | Passed |
| | 706 | 0 | 734 | **841** | 2,881 | 3.11 | Passed |
| | 707 | 0 | 736 | **843** | 3,107 | 3.11 | Passed |
| The same for 40 s, at `58b03b7` | 733 | 0 | 731 | 836 | 2,714 | 3.08 | Passed |
| | 734 | 0 | 733 | 841 | 2,848 | 3.08 | Passed |
| 3,000 simulated, 150 s, at `8586bdf` | 703 | 0 | 715 | 820 | 3,614 | 2.96 | **Uneven:** 2.24 |
| 1,000 simulated, 150 s, at `58b03b7` | 740 | 0 | 674 | 763 | 2,869 | 2.98 | **Uneven:** 2.07 |
| **140 real peers** on 14 machines, 60 s, at `3a76f27` | 721 | 0 of 17 million | 731 | **917** | 2,635 | 2.51 | **Uneven:** 2.95 |

*Uneven* runs failed one condition of their time: the 99th-percentile peer uploads that many times the mean, where 2 was the limit. `upload.max_line_share` has since replaced it. Below about 10,000 peers, collectors are over 1% of the world.

```sh
murmuration-lab sim scenarios/skyreach.toml --seed K      # 35 minutes on 8 cores; --peers and --seconds change it
murmuration-lab swarm scenarios/skyreach.toml --program murmuration --peers 140 --seconds 60 --seed 721 --hosts ...
```

The real peers were the shipped program, with the scenario's network below QUIC ([swarm.md](../docs/lab.md#real-peers)). They took 14 to 24% of a core on each machine's average, **and the busiest 51%**.

**The council costs 60 ms.** The sampled vote had a p99 of 780 and a slowest delivery of 1,600 at 10,000 peers, though it could be split. Its figures are in
[the journal](67-benchmarks-of-the-sampled-vote.md). So are the comparisons with JGroups, NATS, iroh-gossip and EpTO as published, which have not been repeated. Nor has the run of 1,000 real peers.

## Losing a region

Europe, 35% of the peers, loses power for good. The limit on a stall is 5 s. All of these passed, with no miss and no hung call. The simulated ones are at `8586bdf`.

| Run | Seeds | Longest stall (ms) | p99 |
|---|---|---|---|
| `sim scenarios/region-lost.toml --peers 10000` (200 events/s) | 701, 702 | 1,059 and 1,349 | 1,036 and 1,666 |
| The same with `--rate 2000 --seconds 40` | 703 | 1,356 | 1,775 |
| `sim scenarios/region-lost-late.toml`: 3,000 peers, late in an epoch | 801 to 820 | 817 to 2,349 | 945 to 1,323 |
| 140 real peers, `--rate 2000 --seconds 45`, at `3a76f27` | 722 | 1,290 | 1,886 |

## Other scenarios

Each is `sim scenarios/NAME.toml`, at `58b03b7` unless it names a commit. **Several failed.**

| Scenario | Peers | Seed | p50 (ms) | p99 | Verdict |
|---|---|---|---|---|---|
| `cheaters` | 1,000 | 713, at `8586bdf` | 966 | 2,085 | Passed |
| | 1,000 | 735 | 1,016 | 1,809 | Passed |
| | 1,000 | 736 | 929 | 2,351 | **Failed:** 98.9% of calls were taken at once, of 99% |
| | 1,000 | 737 | 1,249 | 2,029 | **Failed:** one hung call. It also had 1,610 late deliveries |
| | 10,000, for 10 s | 732 | 1,452 | 3,749 | **Failed:** the limit is 3,000, and 98.2% were taken at once |
| `stale-views` | 1,000 | 739 | 797 | 945 | Passed |
| | 10,000, for 20 s | 731 | 873 | 1,543 | Passed |
| | 10,000, for 20 s | 710 | 911 | 1,575 | **Failed:** one peer on 1 Mbit/s fell behind, and had not caught up by the end |
| `bloat` | 1,000 | 738 | 703 | 2,461 | **Failed:** 96 hung calls |
| `clock-skew` | 1,000 | 738 | 671 | 763 | Passed |
| `flood` | 1,000 | 738 | 706 | 2,948 | Passed |
| `home-routers` | 1,000 | 738 | 740 | 850 | **Failed:** 2 hung calls, a slowest delivery of 7.6 s, and a worst peer's p99 of 3.2 s |
| `partitions` | 1,000 | 739 | 686 | 3,068 | Passed |
| `power-loss` | 1,000 | 739 | 682 | 1,020 | **Failed:** 40 hung calls |
| `mass-crash` | 1,000 | 739 | 690 | 881 | Passed |
| `short-queue` | Its own | 740 | 644 | 774 | Passed |
| `slow-network` | 1,000 | 740 | 1,152 | 1,308 | Passed |
| `lan` | 50 | 740 | 22 | 28 | Passed |
| `login-wave` | 10,000 | 713, at `8586bdf` | 739 | 852 | Passed |
| `idle` | 10,000 | 710, at `8586bdf` | 737 | 837 | Passed |
| | 1,000 | 740 | 674 | 762 | **Failed:** collectors upload 182 kbit/s, against 100 |
| `wake`, 140 real peers | 140 | 723, at `3a76f27` | 722 | 830 | Passed, with no refusal |

Where we traced such a failure, it was mostly one peer on a 1 Mbit/s line whose estimate of its uplink had fallen to the floor ([journal 85](85-congestion-control.md)).
`heal-split` and `shared-uplink` fail too ([87](87-after-a-cut.md), [85](85-congestion-control.md)).

## The fuzzer

`murmuration-lab fuzz --from 2300000 --seeds 100000 --max-failures 1000`, at `75cc958`, in batches of 5,000. These are the hostile seeds. The batch from 2355000 had not finished when we stopped it, long after the others,
so this counts 95,000. That batch had reported one more stuck seed, 2359532, and no broken promise.

| Outcome | Seeds |
|---|---|
| Recovered | 90,326 |
| **Broke a promise within [the bound](../docs/guarantees.md#the-bound)** | **0** |
| **Stuck, with a quorum running** | **19** |
| Held safely, with no quorum running | 4,097 |
| Went on without a peer that knew no live address | 258 |
| Broke a promise beyond the bound: rolled-back disks, lost disks, liars | 253, 34, 13 |

The stuck seeds were not diagnosed then, and [journal 845](845-a-search-of-every-family.md) has what they do now: 2302239, 2303107, 2311542, 2325246, 2325271, 2331092, 2332015, 2340432, 2340749, 2362646, 2363138, 2366858, 2377465, 2381182, 2384984, 2387652, 2393093,
2399696 and 2399920. By their last status, about five are worlds whose peers cannot find each other, and at least three have seats that count as having no log.

## What the fixes cost

All fixes from `5cee468` to `f3fafaf` together, at 1,000 simulated peers and 2,000 events a second (`murmuration-lab sim scenarios/skyreach.toml --peers 1000 --seconds 15`, seeds 7001 to 7003):

| | At `5cee468` | At `f3fafaf` |
|---|---|---|
| p99, in ms | 663, 665, 659 | 667, 671, 661 |
| Mean upload over payload | 2.30, 2.28, 2.27 | 2.38, 2.32, 2.32 |
| The busiest peer's share of its line, which should be under 50% | 44%, 65%, 53% | 56%, 63%, 63% |
| The simulator's processor time for the three, median of three runs | 877 s | 992 s |

Of 400 simulated worlds of 4 to 8 with a loss of power, 19 held by default that go on with `--rollbacks 1`. Checking publishers' signatures in a replay takes about 27 µs a parcel.
Once small worlds on slow lines admitted only what their votes leave room for, four peers on 0.5 Mbit/s accepted a third of what they had, and eight on 2 Mbit/s three quarters.

What the council costs, against the sampled vote that came before it:

- Hubs and the parents in trees upload far more than other peers ([benchmarks](../docs/benchmarks.md)).
- After a blackout, a world of 3, 5, 7 or 9 needs one more peer back. A leave may take 20 s, where it took 10.
- Of two peers, if one loses its log and the other is rolled back unnoticed, the world goes on and may lack an accepted event. It used to hold.
- A log can exceed its retention by the stretch between two checkpoints.
