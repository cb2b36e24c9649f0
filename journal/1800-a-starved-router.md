# 1800. A starved router, and a wait for silent hubs that was not needed

**The problem.** On one full machine, a run's p99 came from one or two contested rounds, and now and then the load began with a collapse.
All runs here are real and traced, with `--genesis`, of builds without whole-program optimisation. Other work took up to 9 of the 32 cores, and under 0.8 were stolen. Each figure is from one run.

## A wrong guess

In both contested rounds that we traced among 200 peers, many hubs had drafted while punctual reports were 40 to 50 ms late. A hub cannot tell a late report from a lost one, so it waits only briefly.
We had each hub send an empty echo after its report, to the farther half of the hubs. A hub that had neither waited 0.4 rounds longer. The code was never merged, and is lost.

| Run | The longer wait | Rounds | Drafts differ | Contested |
|---|---|---|---|---|
| 215 peers, switching every four rounds | Off | 95 | 28 | 6 |
| | On | 95 | 22 | 8 |
| 230 peers, likewise, after the cure below | Off | 176 | 30 | 0 |
| | On | 174 | 27 | 2 |

Among 400 simulated peers of `uneven-machines` it raised the p50 from 687 to 709 ms, and the p99 from 944 to 995. It was removed.

## The cause

In the collapse of the first run, hubs sent their reports within 10 ms of the cutoff, while every peer measured hops that were over 200 ms late. So the peers had time, and the network was slow.
The harness's router has four threads, each with the work of about five peers and the share of one. Packets waited in the device's queue, which the router's own lag does not count, and 11,532 were dropped.

**Its threads now have the share of nine peers.** That changes the harness, and makes no peer faster. [The benchmarks](6601-benchmarks-of-many-commits.md#real-peers) therefore run the earlier build under this harness too.

## Our own tracing misled us next

With the router cured, some hubs stalled for 100 to 300 ms while the median peer was prompt, and 230 peers had a p99 of 2,330 ms. All peers appended their traces to one file, so probably a peer that lost its core held that file's lock.
With a file for each, the same seed had a p99 of 876 and 941 ms, and drafts differed in 2 rounds of 202. The longest wait for a core, in 1.5 s of the scheduler's trace, was 41 ms.

## The cure by itself

These are untraced release builds, with 240 peers, real joins and 30 s of load, run in turn on seeds 18201 to 18203. The machine had 32 cores of another AMD EPYC, without AVX-512 IFMA, and ran nothing else.

| Program | Router | p50 (ms) | p99 (ms) | Accepted (%) | Hung calls | Stolen |
|---|---|---|---|---|---|---|
| `ad24e1c8` | As before | 942; 855; 1,036 | 3,444; 3,446; 2,511 | 96.8; 96.7; 100 | 0 | 0.4; 0.5; 0.1 |
| `ad24e1c8` | With priority | 1,376; 1,005; 1,029 | 3,732; 2,090; 1,928 | 99.9; 100; 100 | 129; 0; 0 | 4.2; 0.2; 0.6 |
| `058a7aa4` | With priority | 892; 730; 1,042 | 3,736; 1,413; 2,220 | 98.0; 100; 100 | 49; 0; 0 | 1.2; 0.1; 1.9 |

Only the second seed had under a core stolen in all three. There the harness took the p99 from 3.4 to 2.1 s, and the program from 2.1 to 1.4. Over all three seeds the program's gain cannot be told from the noise.
**240 peers at a p99 of 1 s were not reached.** The runs of 230 above had no joins, and a faster processor.

Two things in those runs were not traced. A peer's mean memory rose from about 23 MiB to 28. On the third seed one peer gave 73% of its line, where the earlier build's busiest gave 59%.
