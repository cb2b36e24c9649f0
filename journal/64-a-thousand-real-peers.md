# A thousand real peers

[67](67-benchmarks-of-the-sampled-vote.md) has the figures. This is what it took to believe them.

## 4,885 misses at 80 peers

A run with faults from outside (`2ab3804`) had 3,060 misses when a machine was lost, and 1,825 after a 75/25 cut.

**The first were the record's fault.** A history is saved every 10 s, and the lost machine's ended before the machine did. We
reproduced it with 16 peers: 519 deliveries "never delivered", and none once that history was completed from its journal.

| Option | |
|---|---|
| Have `check` owe nothing after a history's end | Excuses a peer that really stalled just before its machine died |
| Save more often | Only shrinks the hole |
| **Keep the journal, and replay it after the run** | The checker stays as it is, and judges the last 10 s too |

**The others were real.** Listing misses by peer showed only one. Most of the twenty that had been cut off were level 2 to 5 s after the
heal, three took 8 to 17 s, and the grace is 10. We could not get that again on quiet machines: in three cuts
in namespaces and four on real machines, the slowest took 7 s.

But those twenty shared one tunnel, and each ordered up to 4 MB at once. So we narrowed the way in. With downlinks of 10 Mbit/s
the simulator showed the same tail every time, and that is now `scenarios/narrow-downlinks.toml`. We take this for the cause,
without a trace of the original peer to prove it.

| Seeds 1 to 4 | Level after the heal | Misses |
|---|---|---|
| Before [the new catch-up](20-joining.md) (`e406368`) | 6 to 15 s | 1,504; 812; 0; 0 |
| With it | 3 to 7 s | 0; 0; 0; 0 |

We had meant to add flow control at the receiver, and did not need to. It would be the next step for narrower links: at 6 Mbit/s, of
which the live stream takes about 4, three seeds in four still have misses.

## Real peers are 80 ms slower, and their tail 190 ms

At 100 peers on one machine the simulator had been right within 1%. At 1,000 the first run had a median of 784 ms against 646, and a
p99 of 1,157 against 740, with a third of the cores idle. The report could not say why, so it now has three more figures for
each machine: stolen cores, the mean sync, and the real round trip under load.

| Guess | Test | Result |
|---|---|---|
| Peers wake too often | [Waking once a tick](44-waking-less.md), among other changes | The median machine's peers waited for a core 9% of the time, not 32%, though there were 25 of them, not 21 |
| The real network adds delay | `sim` with `access_ms = [5, 13]` and `sync_ms = 4` | Median 647 to 699 ms, against 731 for real; p99 only 741 to 794 |
| A few hosts are crowded | Count slow calls by the publisher's machine | Three machines had 97% of them |

So the median is mostly the tunnels, and the tail is the hosts. With Zipf publishers it also depends on luck: one busy publisher
on a starved machine makes more than 1% of all events slow. That is why `clock-skew`'s limits, which compare tails, passed in one
real run of three though they pass in `sim`.

## A few starved machines miss deadlines in a burst

In `bloat` and `ramp`, three runs of four on 40 machines had misses, always at a handful of peers on two or three machines.
Where we looked, busy and stolen cores came to 7.4 to 8 of 8. The same `ramp` passed on 51.

A starved peer [admits less](47-starvation.md) of its own, but the rest go on. Letting a few slow members throttle the world would
hand that power to cheaters too, so we left it. Such a peer is late by seconds, and skips nothing.

## A wrong guess: that the capacity setting stops the rate

Acceptance levels off near 6,100 events/s, and we put that down to the default of 1 MiB/s. Doubling it in `sim` moved the accepted share of
8,000 events/s only from 75 to 77%. Doubling every uplink gave 76%, and both together 100%: the two limits lie side by side.

## Bytes that seemed to be missing

The interfaces between machines sent 91% of what the peers counted, where an even spread would give 97.6%. Counting with nftables
showed the peers' count to be right within 0.1%, and 3 to 4% of it to stay within a machine in runs of a minute or so. Peers
prefer near sources, and those on their own machine are 12 ms nearer. We suppose that five minutes let them find more.
