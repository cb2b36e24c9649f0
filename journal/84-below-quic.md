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

## The harness in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### The network

With **`--network scenario`**, the default, the peers run in a private network namespace, each at an
address of its own. Every packet between two of them passes through a TUN device to a router in the
harness, which applies the simulator's link model: delay, jitter, loss, duplicates, caps, queues,
partitions and dead links. That is below the sockets, so handshakes suffer too, and
connections time out in a cut. Upload is the IP bytes that left each peer's uplink, counted by the router.
The router works in ticks of up to 1 ms, so a packet may be that much early or late. As root it runs at a higher priority than the peers. Without that, a full machine starves it first, and packets wait in the device's queue.
A dead peer is silent: no ICMP error gets through. The APIs are reachable only inside the namespace, as by
`nsenter --net --target PID murmuration status --data DIR/data/peer-0`.

With **`--network outside`** the peers listen on the machines' real addresses, and the scenario's
network is not applied. That is for a network that is real, or shaped by other means. Upload is then
each peer's own count of its socket's bytes, with all headers, read each second. The report's
`interface_bytes` is the kernel's count to hold it against.

### The peers

Without `--program`, a peer is the same library and daemon with its disk and timer wrapped. The
wrappers live in the lab, so the players' program has no fault hooks.

| Fault | The shipped program (`--program`) | The lab's own peer |
|---|---|---|
| Leave, crash, pause | SIGTERM, SIGKILL, SIGSTOP | The same |
| Empty disk | All but the key is deleted | The same |
| New address | Another UDP port | The same |
| A game that stops reading | The harness stops reading the stream's socket | The same |
| Rolled-back disk | The folder is copied while the peer runs, and restored later | The log is cut back to an earlier sync |
| Power loss, torn write | Only a crash, unless the machine's power is cut from outside | SIGKILL, then the log is cut back to its last finished sync |
| Slow or full disk | Refused | Syncs wait, or writes fail |
| Fast or slow timer, logical clock jump | Refused | The timer is scaled, or the clock is moved |
| Everyday timer drift and `sync_ms` | Left out | Applied |

A fault that cannot be injected is refused, since the checker would excuse peers that nothing had
struck. The report's notes say what was left out. With either kind of peer:

- **Wrong wall clocks** are left out.
- **Cheaters** are refused: only `sim` has them.
- **Calls overlap on separate connections,** so a publisher's first-in-first-out order is not judged.

The report's `machines` holds each machine's processor time, memory and kernel byte counters. Look
at `peer_waiting_share`, `stolen_cores`, `mean_router_lag_ms`, `overflowed_datagrams`, `round_trip_ms`,
`mean_sync_ms` and `latest_call_ms` first: an overloaded machine measures itself.

### Clients

With [a scenario](../scenarios/real/clients.toml) whose `[clients]` has `per_member = 0`, every peer is a gateway, and the harness runs `--clients N` clients with the shipped library.
They are spread evenly over the machines, join by link during the first half of the load, and choose their own gateways. The checker compares each one's stream with the world's.

```sh
murmuration-lab swarm scenarios/real/clients.toml --peers 20 --clients 400 --rate 200 --program target/release/murmuration
```

A machine's clients share one address and one region, and their line has no cap. What they are sent takes the gateways' uplinks. A gateway takes 64 connections from one address, so with over 20 clients for each peer on a single machine, use `--network outside`.
A client leaves out its calls until it has joined, so only the second half has the full load. Its bytes are not counted, and a run with clients cannot be resumed.

### Games

With `--game`, every peer runs that module, and each call is the move `["put", BASE64]`, which is about half as large again as its payload. The load begins once every game is ready, and the harness compares the peers' hashes of the state each second.
A peer fails the run if its hash differs, or if its game is still behind it at the end. The rules must set no timers.

```sh
murmuration game build bench/swarm-game.js --out land.wasm  # or crates/game/tests/games --example swarm
murmuration-lab swarm scenarios/skyreach.toml --peers 50 --seconds 30 --game land.wasm
```

### Faults from outside

A machine may be paused, partitioned, powered off or lost during a run.

- After a power cut, run the very same command again. The harness replays its journal, starts the
  peers that should be running by then on the disks that they have, resumes each stream where it
  stopped, and carries on. Replay takes about a second for every two million deliveries. Calls that fell due meanwhile count as made and unanswered.
- The journal in `--dir` is synced every 20 ms. If you can, keep it off the disk that you cut, since the
  last answers before a cut are the ones most likely to show a missing sync.
- The history is rewritten every 10 s, and `check` counts what a healthy peer's history lacks as missed. So
  to lose a machine for good, cut its power, and run the command again only once the run is over. That
  completes its history from the journal.

Then tell `check` what you did, in Unix seconds on the first machine's clock. Without this, every
peer counts as healthy, and the outage shows up as misses. It never excuses a violation, and
excuses a stopped world only with `--may-stop-s`.

```sh
murmuration-lab check *.history \
  --outage down:3:1800000060..1800000068 \
  --outage pause:5:1800000100..1800000110 \
  --outage cut:0-9:1800000140..1800000155 \
  --outage down:7:1800000200..
```

`down` lasts until the harness was started again, or to the end. `cut` parts the listed machines
from the rest, one way or both. Peers get the same 10 s to recover as after any other fault.

### Rehearsing on one machine

Give loopback addresses as the hosts, such as `--hosts 127.0.0.11,127.0.0.12`, and each "machine" its
own folders. `kill -9` of a harness takes its peers with it, like a power cut that spares the cache.

`scripts/rehearse /tmp/run --peers 100 --rate 200` goes further, as root: eight network namespaces on
a bridge, one of them killed, one paused, three real partitions, all killed at once, and one lost.
It takes `--program` and `--network outside` too.
