# 6601. Benchmarks of the committee with aggregators, from many commits

This was the manual's page of benchmarks at `41acd9d8`. It had grown to cite 27 commits, so [the manual](../docs/benchmarks.md) now keeps only the latest figure of each kind, and the runs are recorded here in full.

Latency is from the moment that a publish call was due to the event's delivery at each healthy peer. Upload is all that the mean peer sends, divided by the payload that was accepted.
A *miss* is a delivery that took over 40 rounds, and a *hung call* one with no answer by then. Unless it says otherwise, no run on this page had two orders, two worlds, a duplicate or a false event.

The reference workload is [`scenarios/skyreach.toml`](../scenarios/skyreach.toml): 2,000 events a second of 100 bytes (1.6 Mbit/s), five regions, home uplinks, 1% loss and 5% churn a minute.
[The other scenarios](../docs/lab.md) each change one thing. Figures that are separated by semicolons are separate runs. Earlier designs' figures are in the journal, at [67](67-benchmarks-of-the-sampled-vote.md), [1101](1101-benchmarks-of-the-council.md) and [1103](1103-earlier-releases-and-a-beacon.md).

## Real peers

These are processes of the shipped daemon, with the scenario's network [emulated below their sockets](../docs/lab.md#real-peers), on virtual machines.

```sh
murmuration-lab swarm scenarios/skyreach.toml --program target/release/murmuration --peers N --seconds S --report report.json
```

These runs are on one machine of 32 cores (AMD EPYC), with real joins and 30 s of load. The seeds are 64001 to 64003 for 175 peers, and 61001 to 61003 for 240. Each pair of commits ran in turn, without link-time optimisation, and kept about three quarters of the cores busy. *Stolen* cores are those that the machine's other tenants took.

| Peers | Commit | p50 (ms) | p99 (ms) | Share of the busiest line | Stolen |
|---|---|---|---|---|---|
| 175 | `be19df22` | 667; 621; 648 | **861; 816; 819** | 40%; 40%; 39% | 1.0; 0.1; 0.3 |
| 175 | The last release, `01a52e50` | 633; 712; 647 | 798; 1,042; 844 | 39%; 46%; 40% | 0.6; 2.6; 0.9 |
| 240 | `79fdbaa9` | 998; 778; 855 | **2,187; 1,786; 1,713** | 62%; 47%; 76% | 1.2; 0.0; 0.1 |
| 240 | `01a52e50` | 975; 788; 843 | 1,839; 1,667; 1,722 | 62%; 49%; 51% | 1.9; 0.0; 0.1 |

Every call was accepted, none hung, and no run had a miss. The runs of 175 peers passed the scenario's conditions, and those of 240 failed.

These runs have 1,000 peers on 48 machines of 8 cores, with real joins. The machines differ in speed by up to a factor of two, and the tunnels between them add about 5 ms to a round trip. *Stolen* gives the median machine and the worst.

| Commit | Seed, seconds | Machines busy | Stolen | p50 (ms) | p99 (ms) | Calls accepted | Hung calls | Misses | Upload |
|---|---|---|---|---|---|---|---|---|---|
| `5f0d149` | 18102, 180 | 52% | 1.4, 3.0 | 772 | **1,592** | 99.98% | 129 | 11,872 | 2.18 |
| `5f0d149` | 18103, 180 | 53% | 1.4, 2.6 | 778 | **1,401** | 99.96% | 48 | 5,760 | 2.19 |
| `617288a`, traced | 18101, 90 | 50% | 0.7, 2.8 | 684 | **892** | 100% | 0 | 0 | 2.22 |
| `5f0d149`, with faults | 18104, 110 | 53% | 1.2, 3.4 | 851 | 2,746 | 99.94% | 68 | 14,959 | 2.46 |

All of them **failed** the scenario's conditions. The misses of the first two are among 350 million deliveries, and all came in the end. Earlier builds had [1,115 and 1,146 ms](1803-a-thousand-with-a-prompt-router.md) with 0.5 cores stolen, and no two builds were run in turn.
In the fourth, a third of the machines lost power for 10 s, and were later cut off for 12 s.
The rest stopped for 1.4 s at most, and every stream came out whole.

The largest real run had 5,000 peers on 256 such machines, for 20 s with `--genesis`, at `79fdbaa9` on seed 63003. The median machine lost 1.6 cores. Its p50 was 1,182 ms and its p99 **2,367 ms**, and it failed the conditions with 11 hung calls and 24,643 misses among 198 million deliveries.
On the same machines, 10,000 peers [did not start](../docs/known-issues.md#busy-processors). [The journal](4900-where-the-time-goes.md) shows where the time went.

Most of a peer's processor time goes by the round, and not by the event. These are shares of a core in `scenarios/real/roles.toml --genesis`, which has 150 peers and 100 seats, at `5570716c` on 32 cores of an AMD EPYC without AVX-512 IFMA.
They are the three of [six runs](1821-many-small-cuts.md) with the fewest cores stolen. A hub of a larger council has more to do.

| Seed | A member with no seat | A seat | A hub | The busiest peer | Stolen |
|---|---|---|---|---|---|
| 18212 | 8.8% | 10.8% | 15.7% | 18.1% | 0.0 |
| 18213, twice | 8.4%; 8.5% | 11.2%; 11.3% | 16.1%; 16.4% | 18.4%; 21.2% | 0.1; 0.5 |

## Small worlds

These are real processes at `32b8bb5e`, on 32 quiet cores of an AMD EPYC. The friends have round trips of about 40 ms, 1% loss, and 20 events a second with 2 more for each.

| World | p50 (ms) | p99 (ms) | Upload |
|---|---|---|---|
| 20 members on loopback, by `MEMBERS=20 bench/run.sh results.jsonl -rate 2000` | 27; 27; 26 | **37; 38; 36** | 4.0 |
| A swarm of 4 friends | 121; 106; 112 | **191; 160; 187** | 20 |
| A swarm of 8 friends | 121; 114; 108 | **156; 171; 173** | 31 |

## Publishers and readers

These are real processes at `0573b76`, in worlds of two peers on loopback with the default settings, on five cores of a busy virtual machine. Each figure is from one run.

[`bench/sustain/run.py`](../bench/sustain/run.py) has each binding publish 4,000 events of 100 bytes a second for 15 minutes, all five side by side. It then crashes the publisher's peer with calls open, and has them retried.
No call was refused before the crash, and the other peer delivered each of the 3,600,000 events once and in order.

| Publisher | Slowest minute (events/s) | Calls open at the crash | Memory after 3 and 15 minutes (MiB) | Share of a core |
|---|---|---|---|---|
| Python, embedded | 3,971 | 278 | 64; 59 | 37% |
| Node.js, embedded | 3,973 | 391 | 115; 117 | 27% |
| C#, embedded, under Mono | 3,976 | 376 | 47; 48 | 16% |
| Python's client, and its daemon | 3,978 | 608 | 40; 37, and 32; 34 | 22%, and 14% |
| Node.js's client, and its daemon | 3,972 | 309 | 96; 96, and 30; 32 | 14%, and 13% |

With [`bench/sustain/readers.py --seconds 20`](../bench/sustain/readers.py), a daemon served 500 live streams of 2,000 events a second with 41% of a core and 78 MiB. Its calls took 81 ms at the median, and 115 ms at most.

[`bench/sustain/catch_up.py`](../bench/sustain/catch_up.py) times the replay of a peer that was away. With `--events 600000` it replayed 177,000 events a second, in one run at `80f93c1` on an idle machine. Calls at a server took 125 ms at most meanwhile.

## Games

These are release builds of `df8c862e`, without link-time optimisation, on a quiet AMD EPYC. Each was run three times.

A rule and its store take this long for a move, in `cargo run --release -p murmuration-game --example rule`.

| Entries | Rust (µs) | JavaScript (µs) |
|---|---|---|
| 100 | 12.5; 6.6; 7.6 | 29; 17; 18 |
| 100,000 | 20.8; 10.0; 10.7 | 29; 22; 22 |
| 1,000,000 | 20.8; 13.2; 15.1 | 25; 25; 26 |

In [`bench/games.sh`](../bench/games.sh), one real peer's [session](../docs/game-layer.md) makes 2,000 moves a second for 10 s, in frames of 16 ms, on four cores. The final state is checked. A patch changes no entry, and brings a snapshot.
Each cell has the screen's median time for a move, and then the longest frame of each run. The frames' p99 was at most 12 ms.

| Entries | The game | Rust | Node.js | Python | C#, under Mono |
|---|---|---|---|---|---|
| 100,000 | Draws `state` | 16 µs; 6, 5, 5 ms | 42 µs; 9, 8, 9 ms | 65 µs; 9, 12, 13 ms | 44 µs; 11, 9, 9 ms |
| | Draws `predicted` | 36 µs; 5, 4, 6 ms | 93 µs; 10, 14, 11 ms | 109 µs; 13, 20, 18 ms | 84 µs; 14, 10, 11 ms |
| | Is patched | 16 µs; 5, 6, 3 ms | 41 µs; 8, 10, 9 ms | 64 µs; 8, 11, 10 ms | 44 µs; 9, 9, 9 ms |
| 1,000,000 | Draws `state` | 20 µs; 5, 6, 6 ms | 42 µs; 9, 9, 10 ms | 63 µs; 11, 10, 10 ms | 49 µs; 13, 9, 11 ms |
| | Draws `predicted` | 36 µs; 7, 5, 6 ms | 106 µs; 12, 19, 14 ms | 110 µs; 14, 14, 12 ms | 102 µs; 33, 26, 40 ms |
| | Is patched | 19 µs; 6, 6, 8 ms | 40 µs; 7, 10, 10 ms | 73 µs; 11, 11, 11 ms | 46 µs; 8, 10, 10 ms |

The smallest and the largest state were each run once, in the dev profile of `ba18368a` or just before, on four cores of a busy machine. These are the longest frames while drawing `state`, drawing `predicted` and being patched. The p99 was at most 12 ms.

| State | Rust | Node.js | Python | C#, under Mono |
|---|---|---|---|---|
| 100 entries | 4, 5, 4 ms | 5, 5, 5 ms | 10, 10, 9 ms | 6, 9, 6 ms |
| About 67 MiB (`PLOTS=1700000`, or 2600000 in Rust) | 11, 9, 10 ms | 7, 15, 14 ms | 10, 16, 15 ms | 52, 46, 11 ms |

In [a swarm](../docs/lab.md#real-peers) of 50 real peers, with `skyreach` for 20 s and `--genesis`, each call can be a move of [`bench/swarm-game.js`](../bench/swarm-game.js), which makes it half as large again. **With the game, all three runs failed** the scenario's conditions. Their load began [before the module had spread](5702-a-slow-swarm-and-long-frames.md), which the harness now waits for. No run had a violation or a miss.

| Seeds 62001 to 62003 | p50 (ms) | p99 (ms) | Hung calls | A peer's share of a core, and memory |
|---|---|---|---|---|
| No game | 546; 550; 550 | 625; 625; 682 | 0 | 16%, 29 MiB |
| With `--game` | 551; 560; not recorded | 629; 2,150; 4,985 | 0; 0; 1,057 | 33%, 115 MiB |

With `SYNC_US=2000`, which adds 2 ms to every sync, all four languages kept up on a busy machine at 100,000 entries, and their frames' p99 were 6 to 11 ms.

In `cargo test -p murmuration-game twenty -- --nocapture`, 20 processes make 100 moves a second, while each is updated in turn. The owner then patches the rules, changes the settings and bans one. There are 19 kills on the way.
All states ended equal, with no move lost or doubled. No running game stood still for over 122 ms in any of those four steps, in one run at `15d1551f` on six idle cores. On four cores that were half stolen or shared with a compiler, the longest stalls were 2.2 and 2.0 s.

Other players' events show as [tentative](../docs/game-layer.md#prediction) this soon after the call. These runs are simulated, by `murmuration-lab sim scenarios/skyreach.toml --tentative 30`.

| Peers | Seconds | Seed | p50 (ms) | p99 (ms) | Withdrawn |
|---|---|---|---|---|---|
| 1,000 | 12 | 12101 | 243 | 387 | 0.004% |
| 10,000 | 15 | 13301 | 300 | 474 | 0.003% |

## Joining

[`bench/join.py`](../bench/join.py) times real daemons from the start of `murmuration join` to the outcome of a first move, with 20 MB of state, two servers and a line of 50 Mbit/s that adds no delay.
The returning player has missed changes to a hundredth of the state, and in each row's first run nine tenths of the history. These are three runs each, in the dev profile, on four busy cores of an AMD EPYC.

| Events | Newcomer (s) | Returning player (s) | Until its state is current (s) | It received (MB) |
|---|---|---|---|---|
| 1,000,000 | 5.3; 5.5; 5.5 | 5.3; 4.4; 4.3 | 2.7; 2.1; 1.8 | 10.1; 2.7; 2.0 |
| 10,000,000 | 6.3; 6.0; 5.3 | 4.7; 4.5; 4.5 | 2.6; 1.3; 1.3 | 6.6; 1.2; 1.2 |

A peer that starts publishes nothing for 32 rounds, which is 3.2 s of each first move. In a world with few events, the replay from the last checkpoint can take several seconds more.

## Clients

| Goal | Result | Holds |
|---|---|---|
| 90,000 simulated clients of 10,000 members miss and skip nothing | [None in 151 million deliveries](#topics-and-clients-events) | Yes, in a run of 15 s |
| They raise the members' p99 by at most 5% | 11%, and about 4% among 1,000 members | **No** |
| Their p99 is at most 250 ms over the members' | 243 ms | Narrowly, for modelled clients |
| A page of a hundredth of the events is sent at most 100 kbit/s | [49 kbit/s](#in-chromium) | Yes, for up to five topics |
| It takes at most 10% of a core | 10.3 to 10.9% | **No** |
| It plays within 5 s of opening its link | 0.5 to 0.9 s on loopback | Yes |
| 70 real members serve 3,000 clients on one machine | No stream was wrong | Yes |

[`crowd`](../crates/cli/examples/crowd.rs) runs real clients against real daemons on one machine, by WebTransport, and compares every client's stream with a member's.

```sh
cargo build --release -p murmuration-cli --bins --example crowd
target/release/examples/crowd --members 70 --clients 3000 --whole 10 --events-per-s 50 --joins-per-s 150 --seconds 10
```

That ran once, at `80f93c1` on 32 idle cores. Members' calls took 126 ms at the median, and 124 without clients.

### On a thousand real peers

[The swarm](84-below-quic.md#clients) ran `scenarios/real/clients.toml --genesis --clients N` on machines of 8 cores. These are each run's last 30 s, at 2,000 events a second. **Both failed** the scenario's conditions. No two streams differed, and none skipped an event.

| Clients | Machines | Commit, seed | Machines busy | Stolen (median, worst) | Members' p50, p99 (ms) | Clients' p50, p99 (ms) | Calls accepted | Hung calls | Slowest client's join |
|---|---|---|---|---|---|---|---|---|---|
| 20,000 | 100 | `fc16d11`, 14105 | 64% | 0.4, 4.2 | 932, 22,708 | 1,220, 3,683 | 99.6% | 300 | 40 s |
| 3,000 | 48 | `4fc244e`, 14103 | 68% | 0.3, 2.4 | 1,581, 11,975 | 1,924, 13,862 | 83% | 9,867 | 5.1 s |

In the first, the world never stopped for over 0.4 s, and a member took 22% of a core. But 1.0% of the members' deliveries and 0.7% of the clients' were late, and some members had not caught up when the run ended, among them one on the worst machine.
The second probably failed for [lack of processor time](../docs/known-issues.md#busy-processors), and did so twice.

### In Chromium

[`measure.js`](../bindings/browser/bench/measure.js) has a page take one topic in a hundred of 2,000 events a second, from three daemons on loopback. It needs `npm ci` in `bindings/node` and `bindings/browser`.

```sh
cd bindings/browser && MURMURATION=../../target/release/murmuration node bench/measure.js 2000 7
```

The table above has three runs at `5d59fc16`, with everything on five cores of a fully busy AMD EPYC. The share of a core is that of all Chromium's processes, and about two thirds of it go to checking one signature a round.
The rate leaves out the transport's headers. The time runs from opening the page to its first receipt. A page also downloads 2.8 MB of WebAssembly, or 950 kB with gzip, which takes no time on loopback. JavaScript rules add 1.1 MB, which a gateway sends.

## Simulated peers

The runs that name no commit are from before the simulator [charged for most of a peer's processor time](55-simulator.md#the-processor), so they stand for idle machines. At 10,000 peers it takes about 13 s on 8 cores for each simulated second.

```sh
murmuration-lab sim scenarios/NAME.toml --peers N --seconds S --seed K --report report.json
```

Those ran at `3f02d52` if their seed is from 9201, and else between `2420689` and that. **Failed** means that a run broke a limit of its own scenario.

| Scenario | Peers | Seconds | Seeds | p50 (ms) | p99 (ms) | Upload | Notes |
|---|---|---|---|---|---|---|---|
| **`skyreach`** | 10,000 | 15 | 14301 | 657 | **749** | 2.02 | At `5d59fc1`. No miss in 295 million, and no hung call. No peer gave over 47% of its line |
| at 20 events/s | 10,000 | 40 | 9115 | 607 | 713 | 0.51 Mbit/s | |
| at 6,000 events/s | 3,000 | 20 | 9116 | 661 | 813 | 1.89 | All accepted. **Failed:** 84% of a line |
| at 8,000 events/s | 3,000 | 20 | 9117 | 704 | 3,094 | 1.94 | **Failed:** 95% accepted |
| `hitches` | 10,000 | 60 | 9204; 9104 | 653; 649 | 872; 950 | 2.18 | 15% of the peers keep freezing for up to 0.3 s |
| `dropouts` | 3,000 | 60 | 9107; 9211 | 655; 663 | 973; 1,222 | 2.16 | |
| `shared-uplink` | 3,000 | 60 | 9119; 9210; 9109 | 620 | 841; 1,391; 1,969 | 2.26 | **Failed** on the last two, in which two and three rounds needed a second vote |
| `stale-views` | 10,000 | 50 | 9203 | 829 | 1,435 | 2.70 | |
| `region-lost` | 10,000 | 60 | 9118 | 657 | 901 | | 35% of the peers lose power for good, at 200 events a second |
| `peak-power-loss` | 3,000 | 30 | 9207; 9110 | 635 | 1,780; 2,682 | 2.35 | In the 10 s after the loss. **Failed** on the second, with 3 hung calls |
| `cheaters` | 1,000 | 60 | 18401 | 652 | 1,367 | 5.49 | At `65c4e71`. A tenth [cheat](../docs/security.md). Their flood began mildly on this seed, and no call hung. **Failed,** since [three newcomers never joined](1842-a-flood-among-hubs.md#newcomers) |
| `hubs-lost` | 1,000 | 30 | 18403 | 1,226 | 2,795 | 3.69 | At `13d3c0b`. No hung call |
| `hubs-lie` | 1,000 | 30 | 18402 | 1,350 | 2,320 | 4.67 | At `13d3c0b`. No hung call |

At 400 peers with seed 77, `partitions` **failed** at `b5b0f19`, with [25 hung calls](912-calls-that-hang-while-a-cut-flaps.md). `bloat`, `clock-skew`, `idle`, `heal-split` and `heal-minority`
failed at that size in an earlier pass, and have no later result here. [`scenarios/known`](../scenarios/known) lists what fails at the sizes that `scripts/check` runs.

## High rates

These runs are simulated, with the processor charged, on the reference network. Each is one short run, on seed 14402 in the first row and seed 1 in the others. Latencies include retries after a refusal, and no run had a miss.
The two runs of 10,000 a second have `capacity_bytes_per_s` raised to 1,638,400, and the rest have the default settings.

| Peers | Offered a second | Commit | Accepted | p50 (ms) | p99 (ms) | Most of a line |
|---|---|---|---|---|---|---|
| 3,000 | 5,000 for 6 s | `f142363` | All | 706 | 917 | 62% |
| 1,000 | 5,000 for 1.5 s, then 10,000 for 3.5 s | `ccf34b0` | 99.6% | 861 | 1,323 | 91% |
| 300 | 5,000 for 1.5 s, then 10,000 for 6.5 s | `918ed80` | 98.9% | 667 | 1,099 | 75% |
| 200 | 5,000 for 1.5 s, then 20,000 for 7.5 s | `918ed80` | 9,738 a second. 99.6% of the refusals came within a round, and 16 calls hung | 1,099 | 3,263 | 87% |
| 300 | 60 events of 16 KiB, for 10 s | `918ed80` | 99.0% | 676 | 1,535 | 70% |
| 300, all on 15 Mbit/s | 4,000 for 8 s | `918ed80` | 88% | 866 | 2,728 | 69% |

[The journal](1442-high-rates-what-is-missed.md) sets these beside what the lines could carry.

## Topics and clients' events

These runs are simulated, with [nine clients for each member](55-simulator.md#clients), at 2,000 events a second. No client skipped an event.

```sh
murmuration-lab sim scenarios/clients.toml --peers N --seconds S --seed K   # and skyreach.toml, for no clients
```

Clients publish nine events in ten. Each row is one pair of runs at `5d59fc16`, and no member or client had a miss. Their modelled clients passed over a silent gateway after 1.2 s, where today's take 2 s. Times are in ms.

| Members | Seconds, seed | Members' p99, and without clients | Modelled clients' p99 | The shipped clients' | Most kbit/s to one of those | Their slowest join | A member's share of a core, and without clients |
|---|---|---|---|---|---|---|---|
| 10,000 | 15, 14301 | 831; 749 | 1,074 | 1,304 | 84 | 1,987 | 20%; 9% |
| 1,000 | 10, 18802 | 735; 707 | 955 | 967 | 96 | 1,687 | 21%; 11% |
| 1,000 | 10, 18803 | 737; 713 | 963 | 1,790 | 90 | 1,846 | |

The shipped clients are 50, each with a hundredth of the events in two topics. Up to a quarter of their gateways are chosen from the peers that stop, so their p99 can be that of a move to another gateway.
The last run **failed,** with [two hung calls](1882-two-gateways-that-carry-nothing.md).

## Beside other systems

| You have | Use | Because |
|---|---|---|
| Hundreds to thousands of players' machines, no server that all trust, and state that must not diverge | **Murmuration** | The mean peer uploads a little over twice the event stream, however large the world |
| A server that everyone trusts | NATS JetStream | It orders an event in 4 ms, where Murmuration takes about 27 on the same machine |
| Three to seven machines that you run | Raft | It takes one round trip, and is proved |
| Events whose order does not matter, and that may go missing | Plain gossip | It waits for no vote, and carries on in every part of a partition |
| Moves that must show within a frame | Something else | An event takes about 600 ms around the globe |
| Strangers who can join for free | A blockchain | Murmuration counts votes, so identities must be [scarce](../docs/security.md) |

The figure for NATS is from [a comparison on loopback](67-benchmarks-of-the-sampled-vote.md#beside-jgroups-sequencer-and-nats-jetstream), by `bench/run.sh`. That was made with an earlier form of the vote.
The table below has one short run of each system at `deb51f2`, with four members and 500 events a second, on loopback and a busy machine. CometBFT pauses 100 ms after a block, and checks no transaction.

| System | p50 (ms) | p99 (ms) | The busiest node's upload | Stall after the leader, or any peer, is killed (ms) |
|---|---|---|---|---|
| Murmuration | 73 | 126 | 2.2 | 113 |
| CometBFT 0.40.1 | 436 | 621 | 12.2 | 3,765 |
| NATS JetStream | 5.5 | 19 | 12.7 | 4,992 |
| JGroups SEQUENCER | 2.2 | 5.1 | 7.3 | 1,426 |
