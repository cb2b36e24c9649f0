# The shipped program, with the network below QUIC

The real runs had two blind spots. Their peers were the lab's own program, so nothing tried
`murmuration run` under load and faults. And the scenario's network sat above QUIC, which saw no delay,
no loss and no cut: handshakes never failed, acknowledgements used no uplink, and a connection outlived
any partition. [60](60-swarm.md) chose that, for want of `netem`. `docs/swarm.md` describes what replaces it.

All figures here are from real processes unless marked, and from the core with the sampled vote, before the council.

## Where the network goes

| Option | For | Against |
|---|---|---|
| `netem`, or a ready-made wire filter, for each peer | Nothing to write | Our kernel lacks `netem`. A filter is processes for each peer, and a second model of links |
| A UDP proxy, with `--advertise` | No privileges | The peer is told that it is behind a forwarded port. Across machines, the sender's queue cannot be reached |
| A namespace and a TUN device for each peer | Each peer has a machine to itself | The harness must enter hundreds of namespaces to reach the APIs |
| **One namespace, one TUN device, and a routing rule before the local table** | Peers just bind an address, loopback stays fast, and the link model is the simulator's | Needs root or user namespaces |

Only the last was built. Across machines each router passes packets on through a UDP tunnel, so 25 peers
on one host still have a region and an uplink each. That let the wrapper above QUIC go, with its seam in the library.

`swarm scenarios/skyreach.toml --peers 40 --seconds 20 --seed K` on a shared 32-core machine, at 2,000
events/s. The old wrapper is at `1cd41b3`, and the router is that of `1517e1d`, with `--program`.

| Seed | Simulated: p50, p99, upload | Above QUIC | Below QUIC, shipped |
|---|---|---|---|
| 101 | 491, 561 ms, 2.01 | 494, 563 ms, 1.97 | 486, 553 ms, 1.91 |
| 102 | 488, 574 ms, 1.93 | 498, 582 ms, 1.91 | 489, 815 ms, 2.09, and 1,638 misses |
| 103 | 504, 583 ms, 2.09 | 512, 589 ms, 2.06 | 500, 596 ms, 2.02 |

During seed 102's last run an unrelated process took all the machine's memory, and froze it for a minute.
The report showed a router 57 s late, which is what that figure is for. Otherwise the three agree within
3% in latency, so at this size the wrapper had hidden nothing. The kernel's count on the TUN device was
301.2 MB where the peers' own was 301.0.

## Why the lab's own peer stays

Four faults cannot be inflicted on an unmodified program from outside: a power cut that drops unsynced
writes, a slow or full disk, a timer that runs fast, and a jump of the logical clock. Tests and scenarios
use all four, and a cheating process would need such a peer too. Deleting it would have made them milder
without a word. So it stays, but smaller. It no longer has a wire, and reports nothing: the harness watches
both kinds of peer through the address file, `/v1/status` and `/proc`, by the same code.

With `--program`, a scenario that names one of those faults is refused, since the checker would excuse a
peer that nothing had struck. Power losses are the exception, because the reference churn has them. They
become crashes, and the report says so. We could have cut the log back to its last sync mark, but that
takes the program's word for what it had synced, which is the thing under test. An old disk is a real
copy of the folder, taken while the peer runs.

The swarm grew by about 600 lines in all, where we had hoped that it would shrink.

## A wrong guess: that a router which wakes for each packet is cheap

The first router had four threads, which woke for each packet or every 0.1 ms. On 32 cores nobody noticed.
On 14 virtual machines of 4 cores, with 10 peers each, it took the cores from the peers. Now it has one
thread for 8 cores, and ticks each millisecond. `--peers 140 --seconds 40`, means over the machines:

| Network | Seed | Harness, cores | A peer waits for a core | p50, p99 |
|---|---|---|---|---|
| Simulated | 206, 207 | | | 651, 815 and 679, 802 ms |
| Above QUIC (`1cd41b3`) | 206, 207 | 0.09, 0.10 | 8%, 10% | 682, 932 and 725, 1,025 ms |
| Router, waking for each packet (`1517e1d`) | 206 | 0.53 | 27% | 743, 1,122 ms |
| **Router, in ticks** | 206, 207 | 0.30, 0.30 | 10%, 9% | 729, 1,571 and 724, 1,195 ms |

Ticks won on processor time. The tail is not settled: p99 was higher below QUIC in both pairs. These
hosts kept up to 1.9 of a machine's 4 cores from it, and in the run with 1,571 ms, p99 over five-second
windows went from 1,939 down to 782 ms. No datagram overflowed in that run. Two pairs cannot tell that noise from a
real cost of losing QUIC's packets, so headline figures need machines with room to spare.

## Five regions, shaped from outside

84 shipped peers at 2,000 events/s with the reference churn, on the same 14 machines in five sites, with
`--network outside`. Between machines: the reference round trips plus 24 ms for two access lines, up to
20 ms of jitter, 1% loss each way, an MTU of 1,500, and no caps. No run had a violation, a miss or a second world.

| Seed, load | Faults from outside | p50, p99, max | World stopped | Hung calls |
|---|---|---|---|---|
| 202, 60 s | None (simulated: 651, 765, 2,570 ms) | 622, 724, 2,580 ms | 0.6 s | 0 |
| 203, 110 s | A machine loses power for 5 s, one is paused for 8 s, Asia is cut off for 20 s | 659, 3,287, 10,967 ms | 0.5 s | 0 |
| 204, 70 s | **Europe is cut off for 35 s** | 678, 3,132, 4,081 ms | **34.7 s** | **5,206** |
| 205, 60 s | Every machine loses power for 4 s, with its unsynced writes | 653, 774, 2,591 ms | 7.0 s | 0 |

With Europe cut off, the other 65% delivered nothing until it came back, and the checker failed the run
for that. It is the failure that the simulator shows when a region is lost, now on real machines. Latency counts
from a call's first try, wherever it was made, so the long tails include calls that waited out a fault at
their own peer. The second run fails the reference scenario's limits on latency. All four fail its limit on
the spread of upload, as the simulator does at this size, where the busiest publisher dominates.

A catch: about half of all bytes stayed within a machine, because peers seek near neighbours and those on
one host are nearest. With few machines, this mode flatters the gossip. Upload is also the peers' own count here,
since nothing of ours is on the path.

## A bug of the harness's own

One start in a busy run failed with "another peer is using" its folder. The harness had begun to write each
peer's key itself, under the folder's lock, while another of its threads forked the next peer. The child
held the inherited lock until it ran its program. Keys are now written without the lock.
