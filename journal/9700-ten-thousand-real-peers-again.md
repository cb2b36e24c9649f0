# 9700. Ten thousand real peers again

**The questions.** One machine holds about 300 real peers, so it cannot show a committee of 2,048 with 90 hubs, nor machines that lose their cores to other tenants.

1. With [slack for a new load](9000-slack-for-a-new-load.md), [later cuts](9001-admitting-what-a-slow-world-carries.md) and [starved peers as leaves](9100-a-starved-peer-is-a-leaf.md), do 10,000 peers have a p99 of 4,000 ms with 99% accepted, and 5,000 one of 1,130?
2. Do 10,000 [seal on one vote](9003-one-vote-in-a-crowded-world.md)?
3. How much of any gain is only that of [the harness's bundles](9300-bundles-between-machines.md)? The earlier peers must run under the new harness to tell.

The smallest cluster that can tell is that of the earlier runs: 256 machines of 8 cores.

**The answers.** 10,000 peers accepted every call and missed no deadline, with a p99 of 1,895 ms, which is 3.4 times the limit. 5,000 passed `skyreach`, at 1.3 times. The gain is the product's: on the same machines and harness, the earlier peers accepted a third of the calls.

```sh
murmuration-lab swarm scenarios/skyreach.toml --peers 10000 --seconds 20 --seed 98002 --genesis --program murmuration --hosts … --machine I --start-at …
```

All are real daemons at 2,000 events a second, one run each, and none had a wrong order, a duplicate or a false event. *Now* is `18118656` and *earlier* is `d3536036`, which alone lacked link-time optimisation. The last two columns are [the runs before](8705-benchmarks-and-their-commits.md), on other machines with the old harness.

| | 5,000 now | 10,000 now | 10,000 earlier | 5,000, `fe07284c` | 10,000, `fe07284c` |
|---|---|---|---|---|---|
| Seconds; seed | 25; 98001 | 20; 98002 | 20; 98002 | 25; 81001 | 20; 81002 |
| Machines that lost over three cores | 3 | 1 | 1 | 18 | 16 |
| The median machine was live after (s) | 19 | 34 | 40 | 19 | 67 |
| p50, p99 (ms) | 571, **721** | 745, **1,895** | 3,540, 10,434 | 768, 1,699 | 1,563, 11,134 |
| The worst peer's p99 (ms) | 1,463 | 4,005 | It never caught up | Likewise | Likewise |
| Calls accepted; hung | 100%; 0 | 100%; 0 | 34.8%; 9,325 | 99.8%; 48 | 86.5%; 434 |
| Misses | 0 of 248 million | 0 of 394 million | 180,973 | 367,413 | 6.6 million |
| `skyreach` | Passed | Failed on three latencies, and 0.6% refused at first | Failed | Failed | Failed |

**These machines were much quieter than the last.** So the runs do not show what [starved peers](9100-a-starved-peer-is-a-leaf.md) now do where 16 machines lose three cores. Nor do they separate the changes, or say how much of the gain at 5,000 is the machines' and the harness's.

## The limit

Distance sets it. With rounds of 100 ms and one vote, the slowest call needs about 540 ms ([6001](6001-where-the-time-goes-among-10000.md), calculated). The tunnels' round trips of 3 and 4 ms add about 10 over six hops, which makes 550. In the runs of `fe07284c` they took 8 and 19 ms.

## The phases

Times are in milliseconds, over all peers and rounds. The long tail runs from 90% to the last.

| Phase | 5,000: half | 90% | 99% | Last | 10,000: half | 90% | 99% | Last | `fe07284c` at 10,000: half | 90% | 99% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| From the call until it is signed | 3 | 74 | 98 | 624 | 28 | 164 | 400 | 2,016 | 144 | 360 | 816 |
| From the call until its round ends | 94 | 136 | 168 | 896 | 148 | 244 | 456 | 2,240 | 288 | 656 | 1,536 |
| From then until a seat has the draft | 200 | 232 | 280 | 720 | 216 | 280 | 496 | 1,120 | 320 | 608 | 928 |
| … a peer has the parcels | 252 | 328 | 416 | 1,376 | 336 | 472 | 656 | 2,560 | 544 | 784 | 1,312 |
| … a peer has the proof | 472 | 504 | 608 | 1,184 | 544 | 720 | 1,008 | 2,752 | 1,056 | 1,760 | 2,752 |
| … it has synced the round | 480 | 528 | 624 | 1,472 | 576 | 800 | 1,568 | 3,520 | 1,120 | 2,624 | 3,072 |
| **From the call to delivery** | **571** | **639** | **721** | **2,626** | **745** | **1,064** | **1,895** | **5,245** | 1,563 | 3,270 | 11,134 |

Among 10,000, a seat signed a precommit after 22% of its prevotes, so about three rounds in four took one vote. None did before.

## What the machines did

These are medians over the machines, in cores of 8, from the kernel's counters during the load.

| | 5,000 | 10,000 | 10,000 earlier | `fe07284c` at 10,000 |
|---|---|---|---|---|
| Computing: user time, of which the harness has up to 0.3 to 0.5 | 2.3 | 3.4 | 3.8 | 2.8 |
| Sending and waking: the kernel, with the tunnels | 1.0 | 1.5 | 1.5 | 2.4 |
| Idle while a write was under way. A sync took 0.7 and 1.5 ms | 0.1 | 0.1 | 0.0 | 0.1 |
| Taken by other tenants | 0.1 | 0.1 | 0.1 | 0.5 |
| Idle, waiting for other peers | 4.4 | 2.9 | 2.5 | 2.0 |
| One peer's share of a core; the time that it waited for one | 12.8%; 1% | 9.8%; 9% | 10.9%; 12% | 8.2%; 16% |

## Why the last were last

**They waited for a contested round.** For the first 15 s, each 3 s of the run of 10,000 had a p99 of 955 to 1,211 ms, which is about twice the limit. The next had 2,643, and the last 1,516. Hubs put 775 slow rounds down to a contest, and seats prevoted redrafts and suggestions. We did not trace what split the drafts.

The three peers with the most slow rounds put those down to their own processors. On twelve machines peers waited for a core over 30% of the time, and all of them kept up.

## One machine

The same two builds ran in turn on 32 cores of an AMD EPYC for 20 s, on seeds 97001 to 97003, both without link-time optimisation. No run had a miss or a violation. Other tenants took at most one core, but for 1.9 from the second earlier run of 175.

| Real peers | Earlier: p99 (ms) | Accepted (%); hung calls | Now: p50 (ms) | p99 (ms) | Accepted (%); hung calls | Required |
|---|---|---|---|---|---|---|
| 175 | 1,048; 1,013; 791 | 100; none | 568; 549; 538 | **833; 726; 728** | 100; none | No worse: held |
| 240 | 1,641; 4,127; 2,686 | 99.9, 93.9, 99.9; 0, 447, 0 | 633; 624; 642 | **1,053; 983; 1,218** | 100; none | `skyreach` passes: held |
| 300 | 3,291; 3,893; 4,339 | 95.3, 96.5, 91.4; 4, 20, 950 | 877; 796; 903 | **1,742; 1,307; 2,857** | 100, 100, 99.8; none | 99.9% and 2,000 ms: **missed on one seed** |
| 120, with 30 on two cores | 1,200; 2,046; 1,395 | 100; 0, 24, 0 | 809; 697; 604 | **3,606; 1,249; 1,045** | 100; 235, 0, 0 | No hung call: **missed on one seed** |

Neither miss was traced. The second is worse than any earlier run here, so that row shows no gain on these seeds.

## The fuzzer

`fuzz --every-family --max-peers 48 --safety-only` ran 2,085 simulated seeds, from 980000 and 990000. None broke a promise within the assumptions, and nine did beyond them, with too many old disks. Three got stuck with a quorum running, and were not traced.
Those worlds are too small for hubs, which most of these changes need. With `--large-councils`, all of 60 seeds from 980000 kept every promise and recovered.

## What stands in the way

- One contested round still delays all later ones by up to 2 s. [9002](9002-drafts-that-wait-for-silent-hubs.md) has what is left of its causes.
- A peer is only about 2% cheaper. [The core](9200-what-a-peer-does-in-a-second.md) and [all else](9301-a-peers-time-outside-the-core.md) have flat profiles, with two fifths of the main thread in the libraries for signatures.
- A starved world that starts all at once [still fails to on about one seed in twenty](9100-a-starved-peer-is-a-leaf.md), so the test of that passes partly by chance.
- The heal of a cut, and a world that has just grown by joins, were not worked on. Among 2,500 peers of `fe07284c`, those that were not cut off had a p99 of 3.9 s during a cut of a third, and 5.0 s after it. That world had 2,097 ms before the cut, with real joins.
