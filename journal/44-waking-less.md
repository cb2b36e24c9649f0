# Waking once a tick

In a swarm of 50 at 2,000 events a second, `perf` put 36% of a peer's time in the kernel, and 22% in
two functions that put a thread to sleep and wake another. A peer woke for each of over a thousand
packets a second, although it sends next to nothing between its ticks, which are 6 ms apart.

So while a tick is near, the socket is taken off the runtime's watch and read at the tick (c744495).
The kernel stamps each packet, and the core is given that time, so round trips and clocks read as
before. A relay never rests, nor does a system without stamps (all but Linux and Android), nor a world
whose rounds are 32 ms or shorter.

`murmuration-lab swarm scenarios/skyreach.toml --genesis --peers 80 --seconds 20`, on an idle machine of
32 cores, in turns, three times each. No run had a violation or a miss.

| | A peer's share of a core | p50 (ms) | p99 (ms) |
|---|---|---|---|
| e01d32d | 22.4% (21.5 to 22.5) | 647 to 669 | 765 to 812 |
| 81a40d2 | **10.8%** (10.8 to 11.3) | 649 to 654 | 763 to 784 |

Part of that gain is the lab's own. Its wire woke every millisecond to release delayed datagrams, and
now sends them early with one byte that says by how much. The second commit also has the lighter log
([48](48-parcels-once.md)) and a few savings in the core. We did not separate these.

**The wrong conclusion** was in [43](43-one-peer.md): that reading on a timer is not worth it. That try
read every 2.5 ms, on top of the ticks, and had no stamps, so it cost latency too.

## What lost

| | Gain | Why not |
|---|---|---|
| Whole-program optimisation (`lto = "fat"`, one unit) | 11.0% (10.6 to 11.2) of a core to 10.0% (10.0 to 10.8) | A build takes 174 s for 50, and a game's own profile decides anyway |
| `ed25519-zebra` 5 with AVX-512 chosen at run time | 26.2 to 24.3 µs a signature, in batches of 8 | Too little |
| The same, built for this very processor | 23.8 to 18.6 µs | The program would not run on most players' machines |
| Batches of 32 signatures for 8 | 27.8 to 26.1 µs | It would delay relaying |

The signatures' figures are the best of 30 on a busy machine. They are now over a third of a peer's
time in a world of 1,000, and the kernel a quarter.

## A peer alone costs more

With 10,000 members, a peer played from a tape takes 18 to 19% of a core on a machine that is otherwise
idle ([benchmarks](67-benchmarks-of-the-sampled-vote.md#one-peer)), where [43](43-one-peer.md) had 13 to 15% on a
crowded one. That is no comparison of the code: the very same 30 s of tape took 10 to 13% in one play
and 17 to 20% in two others. We suspect idle cores, which are slow to wake, and which each packet to a
far end on loopback has to wake. We have not shown that, and quote the higher figure.
