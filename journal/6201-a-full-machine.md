# 6201. A full machine: the race at the start of a load, probes and ticks

**The problem.** 240 real peers on 32 cores must have a p99 of 1,000 ms, and 175 one of 700. [The interval alone](5200-the-interval-follows-the-processor.md) gave 1,053 to 1,093 and 799. The only runs of 240 on the merged hot path had collapsed, on a machine that lost up to 11 cores, with no older build beside them.

All runs are real, of `skyreach` on one machine of 32 cores of an AMD EPYC, built without link-time optimisation. Builds ran in turn, and semicolons separate seeds. No run had a violation.

## The merged hot path beside the last release

| Peers, seeds | Build | p99 (ms) | Stolen cores |
|---|---|---|---|
| 175, 65001 to 65003 | `01a52e50` | 1,467; 1,369; 1,511 | 8.2; 3.7; 7.5 |
| | `3389d311` | 1,026; 1,075; 826 | 1.3; 3.4; 2.2 |
| 240, 66001 to 66003 | `01a52e50` | 2,356; 1,784; 2,034 | 0.1 at most |
| | `41acd9d8` | 1,524; 1,387; 1,169 | 0.2 at most |

The runs of 175 lost such different numbers of cores that they prove little. Those of 240 lasted 25 s, with real joins, and had no miss or hung call.

## Trials at 240 peers

One build had a switch for each. The runs lasted 20 s, with `--genesis`, on seeds 66011 to 66013, and lost 0.2 cores at most. None had a miss or a hung call.

| No race from this many skipped rounds | Other changes | p50 (ms) | p99 (ms) | p99 from the sixth second |
|---|---|---|---|---|
| 4 | None | 695; 723; 775 | 1,351; 1,200; 1,236 | 964; 1,019; 1,099 |
| 9 | None | 687; 709; 737 | 1,721; 1,582; 2,374 | 988; 1,323; 1,065 |
| 4 | Probes of the line wait 1 to 5 s after a world wakes | 847; 705; 728 | 1,434; 1,103; 1,204 | 1,366; 982; 1,069 |
| 9 | The same | 690; 718; 636 | 1,568; 1,294; 1,367 | 1,057; 1,114; 847 |
| 9 | That, and ticks half as long again | 690; 658; 632 | 1,624; 1,247; 1,125 | 977; 1,253; 805 |
| 9 | Probes wait, and waits for the processor count half as much again | 704; 805; 745 | 1,214; 1,401; 1,297 | 1,049; 1,195; 1,248 |

**The race hurts only in the first seconds of a load,** where it tips a full machine into contested rounds. Afterwards it is no worse, and [1,000 peers](6200-a-thousand-real-peers-on-one-vote.md) that skip four to seven rounds gain about 100 ms by it.
The slow start skips exactly eight, so the race now stops from eight.

**Not taken.**

- Later probes helped beside the race, and showed no gain without it.
- Longer ticks cut the peers' wait for a core from 15% of the time to 12%, and the p50 by about 20 ms. `61b0a13a` has them for worlds that skip rounds. The simulated start of a starved world then had contested rounds on four seeds of six, where it had had them on one.
- Skipping more rounds cost the median as much as it gave the tail.

**The roofline.** The peers take 24 of the 32 cores while they skip half of the rounds, so a call waits up to 200 ms for its round's end. With about 480 ms from there to the median delivery, the p99 cannot be under about 800 ms, which the calmest run had after its start.
A profile of one machine among the 1,000 peers gave BLS 27% of a peer's main thread, Ed25519 16%, the kernel 13% and the C library 11%. On a starved machine the two kinds of signature took 61%, so batching has little more to give there.

## The final build beside the last release

These lasted 20 s, with `--genesis`, on seeds 66031 to 66033. *New* is `51aced28`. Among 120 peers, every fourth was moved to the same two cores once the world had formed, and the rest to the other 30.

| Peers | Build | Stolen cores | p50 (ms) | p99 (ms) | Hung calls | Misses |
|---|---|---|---|---|---|---|
| 240 | `01a52e50` | 10.9; 7.3; 0.1 | 3,480; 1,678; 896 | 7,631; 3,684; 2,112 | 4,847; 26; 0 | 610; 0; 0 |
| | New | 10.0; 0.0; 0.1 | 1,570; 672; 782 | 3,624; 1,360; 1,663 | 0 | 0 |
| 175 | `01a52e50` | 5.6; 0.1; 0.3 | 961; 659; 688 | 1,863; 867; 876 | 0 | 0 |
| | New | 2.8; 0.0; 0.0 | 598; 543; 534 | 1,389; 715; 700 | 0 | 0 |
| 120 | `01a52e50` | 12.8; 0.0; 0.0 | 1,197; 801; 790 | 7,258; 2,601; 5,054 | 2,369; 63; 2,170 | 102,270; 0; 39,182 |
| | New | 7.3; 0.1; 0.0 | 925; 803; 863 | 2,638; 1,824; **17,373** | 16; 0; **5,861** | 0 |

- **With a third of the cores stolen, the new build did not collapse.** It accepted only 73% of the calls, and answered all in time. The old one accepted 98%, and hung thousands.
- **All three targets are missed:** 1,000 ms at 240 peers, 700 at 175 but for one seed, and 1,300 at 120. The new runs of 240 on the quiet machine had contested rounds, and failed `skyreach`.
- In the quiet runs of 175 a seat took 10.0% of a core, down from 12.2, and a hub 15.1, down from 18.3. Nearly every peer had a seat, so a member's share was not measured.
- **One run of 120 was far worse than the old build's, and is not traced.** Its rounds were prompt, and the peers timed only 1,120 ms from a call to its round's end at the 99th percentile. So its calls probably waited in front of a starved publisher's core, or were refused and retried.
  The [first run of 1,000](6200-a-thousand-real-peers-on-one-vote.md#the-first-runs), whose busiest publisher was starved, looked the same. Time a call from its socket to the core first.
