# 9301. A peer's time outside the core

**The problem.** Among 10,000, the kernel took nearly as much of a machine as computing did. We guessed that a peer's wake-ups and packets were that costly, and aimed at 6% of a core.

**The answer.** Most of that was probably [the harness's tunnel](9300-bundles-between-machines.md). In a peer the kernel has a fifth of the samples, and we saved only 1.3% of its time. The aim is missed.

All figures are from real peers at 2,000 events a second, on ten cores of a virtual AMD EPYC whose other cores were busy. It counts no cycles. The builds had no link-time optimisation.

## The roofline

These are means for a second of one of 72 peers, which all had seats and skipped some rounds. The threads' times are from `schedstat`, and the parts are shares of a profile.

| Thread | Share of a core | Sleeps | Page faults |
|---|---|---|---|
| The driver and the core | 5.81% | 157 | 92 |
| Calls, of which it had 28 | 0.46% | 35 | 4 |
| The disk | 0.39% | 66 | 1 |
| Streams | 0.24% | 6 | 59 |
| Rules, which only look for an activation | 0.07% | 6 | 2 |

| Part | Share of a core | Its floor | What the floor is |
|---|---|---|---|
| Signatures | 2.3% | | |
| The rest of the core | 2.1% | | |
| 1,040 packets each way | 0.95% | 0.74% | 4.2 µs in the kernel to send one, 1.6 to receive it, and the cipher |
| The driver's turns and sleeps | 0.5% | 0.1% | The kernel's part of the sleeps |
| About 16 syncs | 0.39% | 0.23% | The writes, and `fdatasync` |
| Calls | 0.46% | 0.12% | The kernel's part |
| The stream, and the rules' look at it | 0.31% | 0.13% | Base64, and a copy into the kernel |

So all outside the core takes 2.6% of a core, and its floor is half of that. No function in the gap has over 0.05%. Among thousands, few peers have any calls, and most sync once for several rounds.

## Each change

Builds ran side by side among 90 peers until each peer had run each, as in [1641](1641-whole-program-optimisation.md). ± is the standard error over the peers.

| Change | A peer's time | |
|---|---|---|
| A stream writes an event without making its item | −0.7% ¹: its thread takes a fifth less | Kept |
| Deliveries are given room for a whole block | −0.1% ¹, in the rules' thread | Kept |
| `sendto` for a packet that names no source | Too little to see. Alone on loopback a packet takes 5% less | Kept |
| The way back finds its members by the links | Nothing at this size. Among 10,000 it read the whole roster every 2 s, for 0.3% of the samples | Kept |
| **Those four together** | **−1.3 ± 0.4%** | |
| Packets leave once in a turn, while the socket rests | +0.3 ± 0.6%, and no fewer packets | Reverted: "Try sending a resting peer's packets once in a turn" |
| glibc with no fast bins, and seldom trimming | −0.3 ± 0.6% | Not used |
| glibc's heap in huge pages | −1.2 ± 0.5%, and 2 MiB more | Not used: only the environment can ask for it |
| mimalloc, preloaded | +4.3 ± 0.6%; with huge pages +4.1%, and 32 MiB more | Not used |

¹ By the thread's own time, in the run of all four.

Eight friends at 40 ms took as long as before for a move: a p50 and p99 of 93 and 101 ms against 94 and 103, and with a lone voter 48 and 59 against 47 and 68. Each is one run of 12 s.

## A starved peer

Eighteen of 72 peers shared one core, where each waited about 50 ms for every slice.

**It takes its syncs between its datagrams.** It used to take up to 512 datagrams first, while synced votes and rounds waited.
With both builds side by side, a round went from applied to synced in a mean of 152 and 207 ms, against 204 and 231. The rest is probably the remainder of its tick, and waits for the core. Whole runs differed too much to show a gain in the p99.

**Short slices for the threads of the disk, the calls and the streams** gained nothing that showed. With `sched_setattr` asking for 0.1 ms, the p99 was 1,220; 1,847; 1,330 ms, against 1,588; 1,403; 2,398. The first of those pairs had 14 peers on the core.
We had guessed that a sync's four sleeps each wait for the core, but no peer's syncs averaged over 19 ms in any second.

## Not built

- **`sendmmsg`** takes 4% less for a packet than `sendto` on loopback, which is 0.2% of a peer, and only Linux has it.
- **Segmentation offload** needs packets of one size for one peer. One seat's trace had 1,119 packets for 853 pairs of a turn and a peer.
- **Fewer turns on a busy processor.** The core's ticks already lengthen with the stride, and a delay in the driver would count there as starvation.
- **Waking for no call during a rest** would save 22 of 150 wake-ups among 90 peers, and next to none among thousands.
- **The router** on one machine, with the harness's clients, takes a ninth of the busy cores. We estimate that a cheaper device would save a fifth of that.

## What stands in the way

The count of packets is the core's: 691 of those 1,119 had under 100 bytes, and each costs its two ends about 9 µs. The rest is signatures, and [cold caches](5500-cold-caches.md).
