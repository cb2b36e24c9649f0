# 7203. No cliff: what was required, and what was measured

**The aim** was that 1,000 real peers pass `skyreach`, and that a slow or hurt world stays a working one. **No required row was met in full.** What was gained is that 1,000 real peers had no miss or hung call, and that a starved quarter no longer sinks a world. No run had a violation.

Unless a row says otherwise, its build had [no probation](7000-no-probation.md) and signed first at once. [Both were changed afterwards](7701-two-changes-that-failed-fault-tests.md). Semicolons separate seeds, which were all fresh.

| Row | Required | Measured | Verdict |
|---|---|---|---|
| 1,000 real peers, 180 s | Passes, with a p99 of 900 ms | 1,009; 829, with no miss or hung call (`342e81a9`, 66311 and 66312). `01a52e50` had 966 on the first | Missed: both fail on the worst peer's p99. [7202](7202-a-thousand-real-peers-at-the-end.md) |
| 240 real peers | Passes, with 1,000 ms | 1,377; 1,485; 1,493 (`2e3ee726`, the final core) | Missed. [6201](6201-a-full-machine.md), [7201](7201-starved-peers-and-their-leads.md) |
| 120 real, 30 of them on two cores | No miss or hung call; 1,300 ms | 4,405; 2,315; 3,057, with no miss and 181; 13; 47 hung calls (`2e3ee726`) | Missed. [7200](7200-calls-behind-the-cores-lock.md), [7201](7201-starved-peers-and-their-leads.md) |
| `heal-minority` at 400, simulated | No miss or hung call | None (`342e81a9`, 66401 only). It was live after 7.3 s | Held on one seed. [4203](4203-what-only-this-peer-can-send.md) |
| `heal-split` at 400, simulated | The same | 194 misses and no hung call. It was live after 16.8 s | Missed. [5100](5100-a-start-that-never-ended.md#after-a-cut), [5101](5101-which-rescues-pay.md#what-to-build-next) |
| Nine scenarios of faults, simulated | The same | Seven had none, on that build and seed. `dark-county` hung 125 calls. `wave-on-thin-lines` was not run to its end | Missed. [4203](4203-what-only-this-peer-can-send.md) |
| A quiet world of 3,000, simulated | No collapse on ten seeds | Not run on the new hot path. Three seeds held when [the cure](4200-a-storm-that-outlasted-its-cause.md) was made | Unmeasured |
| Publishing after a cut heals, simulated | 5 s | 6.7; 6.3; 6.4 in `heal-split` at 100 (`342e81a9`, 66401 to 66403), and 8.0 and 16.8 in the runs of 400 | Missed. [5202](5202-retries-after-a-hold.md) and [6900](6900-landing-the-hot-path.md#retries-after-a-hold-again) have a form with 4.0 to 4.5 s, and why it was not taken |
| The core's hot path | 12,700 lines and 281 constants at most | 15,806 and 354 (`342e81a9`) | Missed |

The seven scenarios were `battery-saver`, `closed-doors`, `ferry`, `hill-farms`, `long-nap`, `market-day` and `quarter-speed-timers`. The first and the third failed another condition.

## One machine

These are real runs of `skyreach` for 20 s, with `--genesis`, on 32 cores of an AMD EPYC without AVX-512, built without link-time optimisation. The seeds were 66301 to 66303. The first two builds ran in turn, and lost 1.3 cores at most to other tenants. The final core, `2e3ee726`, ran alone on another such machine, and lost 0.7 at most.

| Peers | Build | p50 (ms) | p99 (ms) | Hung calls | Misses | A seat's share of a core |
|---|---|---|---|---|---|---|
| 175 | `01a52e50` | 746; 679; 667 | 955; 872; 887 | 0 | 0 | 12.3; 12.1; 12.2% |
| | `af9e1069` | 550; 521; 517 | 730; 692; 668 | 0 | 0 | 10.4; 10.7; 11.1% |
| | `2e3ee726` | 557; 542; 537 | **735; 741; 734** | 0 | 0 | 10.0; 10.1; 10.2% |
| 240 | `01a52e50` | 830; 937; 858 | 1,621; 1,972; 1,644 | 0 | 0 | 8.6; 8.8; 8.6% |
| | `af9e1069` | 814; 620; 806 | 2,609; 878; 2,518 | 0 | 0 | 8.5% |
| | `2e3ee726` | 817; 740; 775 | **1,377; 1,485; 1,493** | 0 | 0 | 8.6; 8.5; 8.5% |
| 120, squeezed | `01a52e50` | 799; 837; 840 | 5,242; 4,658; 6,441 | 12,036; 829; 3,074 | 34,191; 10,220; 67,572 | 9.9; 9.7; 10.2% |
| | `af9e1069` | 836; 812; 817 | 1,553; 2,857; 2,126 | 0; 80; 27 | 0 | 7.4; 7.6; 7.5% |
| | `2e3ee726` | 881; 792; 871 | **4,405; 2,315; 3,057** | 181; 13; 47 | 0 | 7.5; 7.5; 8.0% |

The final core misses the 700 ms that were required of 175 peers. It is steadier than `af9e1069` at 240, and worse at 120 on two seeds, perhaps because starved publishers now keep their long leads for 12 rounds.

**At 240 peers `af9e1069` was worse than the last release on two seeds of three,** and refused up to 2% of the calls. Its tail, like that of 120, lay in the load's first six seconds. Afterwards the p99 of most half seconds was 800 to 1,100 ms among 240, and 950 to 1,300 among 120. That start was not traced further than in [7201](7201-starved-peers-and-their-leads.md#what-is-left).

In one run of `af9e1069` with 150 peers and 100 seats, a member took 10.2% of a core and a seat 10.8%. With `01a52e50` they took 8.6 and 10.7, and the p99 was 787 ms where it was now 649. So a member did not get cheaper, and missed its 9.2%.

## The size of the core

We counted the lines and constants of `council`, `gossip`, `net` and `publish`, and of the folders that were moved into them, without tests. That gives 12,584 and 282 at `01a52e50`. One vote, two shifts of hubs, early ends and tenders were added, and almost nothing was deleted.

[The budget](5200-the-interval-follows-the-processor.md) took in the stride and the slack, but not the rations, the surge or the strain. **The ladder was not built.** When [each rescue was switched off](5101-which-rescues-pay.md), nearly all turned out to pay, and an attempt's number cannot name the collectors without losing each round's first attempt while the hubs are dead.
