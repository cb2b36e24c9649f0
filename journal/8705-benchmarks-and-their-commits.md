# 8705. The benchmarks, with their commits

[The manual's page](../docs/benchmarks.md) had come to cite 14 commits and the fates of their changes. It now has only the latest figure of each kind, and this entry says where each is from.

## The largest real runs

These are real daemons of `fe07284c`, with link-time optimisation, at 2,000 events a second on the reference network. The machines were virtual, with 8 cores each, and shared their hosts. Each figure is from one run. None had a wrong order, a duplicate or a false event, and all failed the scenario.

| | 5,000 peers | 10,000 peers | 2,500, with `third.toml` |
|---|---|---|---|
| Machines; seconds of load; seed | 256; 25; 81001 | 256; 20; 81002 | 128; 45; 81003 |
| Start | All at once | All at once | Real joins |
| The median machine's peers were all live after | 19 s | 67 s | 78 s |
| p50, p99 (ms) | 768, **1,699** | 1,563, **11,134** | 1,057, **3,814** |
| Calls accepted; hung | 99.8%; 48 | 86.5%; 434 | 97.5%; 229 |
| Misses | 367,413 of 248 million | 6.6 million of 344 million | 24,183 of 159 million |
| Peers that still lacked events after 8 s of calm | 4 | 217 | 0 |

## The page as it was

This page has the latest measurement of each kind, and names the commit at which it was made or recorded. [The journal](6601-benchmarks-of-many-commits.md) has earlier runs, and runs under faults and at higher rates.

### Latency

The reference workload, [`skyreach`](../scenarios/skyreach.toml), publishes 2,000 events of 100 bytes a second across five regions, with home uplinks, 1% loss and 5% churn a minute.
Latency runs from the moment that a call was due to the event's delivery at each healthy peer. A *miss* is a delivery that took over 40 rounds, and a *hung call* had no answer by then. Upload is all that the mean peer sends, divided by the accepted payload.

Semicolons separate runs, and an empty cell was not recorded. No run had two orders, a duplicate or a false event.

| Peers | Machines | Commit | p50 (ms) | p99 (ms) | Upload | Hung calls | Misses |
|---|---|---|---|---|---|---|---|
| 8 friends, real | One | `342e81a9` | 114; 126; 119 | **129; 142; 135** | 24 | 0 | 0 |
| 175, real | One | `2e3ee726` | 557; 542; 537 | **735; 741; 734** | 2.2 | 0 | 0 |
| 240, real | One | `2e3ee726` | 817; 740; 775 | **1,377; 1,485; 1,493** | 2.1 | 0 | 0 |
| 1,000, real | 48 | `342e81a9` | 593; 578 | **1,009; 829** | 2.2 | 0 | 0 |
| 1,000, real, on the release before | 48 | `01a52e50` | 726 | 966 | 2.2 | 0 | 0 |
| 5,000, real | 256 | `79fdbaa9` | 1,182 | **2,367** | 2.3 | 11 | 24,643 of 198 million |
| 10,000, simulated | | `43e6e6bf` | 553; 558; 557 | **648; 650; 642** | 2.1 | 0 | 0 |

The real runs of 240 peers and more failed the scenario's own conditions, and 10,000 real peers [did not start](../docs/known-issues.md#busy-processors). The run of 5,000 predates finalising a round on one vote, and those of 1,000 used [a cheaper vote](7701-two-changes-that-failed-fault-tests.md) that was taken back.
When a third of the 48 machines were cut off and later lost power, the world stopped for 2.4 s and 132 calls hung, but every accepted event was delivered. The journal has [the runs of 1,000](7202-a-thousand-real-peers-at-the-end.md) and [those on one machine](7203-no-cliff.md#one-machine).

Real peers are processes of the shipped daemon, with the scenario's network [emulated below their sockets](../docs/lab.md#real-peers). The single machine has 32 cores of an AMD EPYC, and the others are virtual machines of 8 cores, of which other tenants took 0.4 to 1.7 at the median.
The friends are 40 ms apart and publish 36 events a second. Where only the host votes, its seven guests' moves had a p99 of 61 to 62 ms in three runs of [`bench/moves/run.py --lone`](../bench/moves/run.py), which adds no jitter or loss. The simulator is [optimistic about processor time](../docs/lab.md#the-simulator).

```sh
murmuration-lab swarm scenarios/skyreach.toml --program target/release/murmuration --peers 175 --seconds 20 --genesis --report report.json
murmuration-lab sim scenarios/skyreach.toml --peers 10000 --seconds 20 --report report.json
```

### Beside other systems

[`bench/run.sh`](../bench/run.sh) gives each system the same traffic on loopback, checks every delivery, and then kills the leader, or any peer if there is none.
NATS JetStream has three replicas that sync every write. JGroups writes nothing to disk. CometBFT pauses 100 ms after each block, and checks no transaction.

Each ran three times, in turn, with 20 members and 2,000 events a second on 32 cores of an AMD EPYC. Murmuration is at commit `db75a0fb`, built without link-time optimisation. A fault that slowed it here [has since been mended](7602-fit-to-hand-over.md#the-five-systems).

| System | p50 (ms) | p99 (ms) | Busiest node's upload | Stall after the kill (ms) |
|---|---|---|---|---|
| **Murmuration** | 40; 39; 40 | 92; 89; 91 | 8; 8; 8 | 122; 116; 115 |
| NATS JetStream | 4; 4; 4 | 11; 9; 20 | 33; 39; 38 | 6,440; 7,649; 7,038 |
| JGroups SEQUENCER | 1; 1; 1 | 6; 5; 6 | 44; 44; 44 | 1,705; 1,147; 1,170 |
| CometBFT 0.40.1 | 531; 438; 650 | 777; 645; 964 | 42; 41; 40 | 6,125; 4,964; 5,603 |
| The first version, `ed23ad7`, which is EpTO as published | 944; 725; 666 | 1,123; 874; 794 | 242; 180; 158 | 309; 215; 209 |

CometBFT accepted 92 to 93% of the calls, and the others accepted all. JGroups missed 10 and 14 deliveries in its first two runs, and made 14 wrong ones in the second. No other system had either fault. [The raw results](../bench/results/twenty.jsonl) are kept.

```sh
sudo MEMBERS=20 SYSTEMS="murmuration nats jgroups cometbft baseline" bench/run.sh results.jsonl -rate 2000 -steady 10s -after 10s
```

| If you have | Use |
|---|---|
| Many players' machines, no server that all trust, and state that must not diverge | Murmuration |
| A server that everyone trusts, or a few machines of your own | NATS JetStream or Raft, which are several times faster |
| Events that may go missing or come in any order | Plain gossip, which waits for no vote |
| Moves that must be final within a frame | Something else, since a round trip around the globe takes longer |
| Strangers who can make identities for free | A blockchain, since Murmuration counts votes |

### Games, clients and readers

These ran on an AMD EPYC, with real processes unless the row says otherwise.

| What | Result | Command | Commit |
|---|---|---|---|
| A move in a state of a million entries | 15 to 24 µs in Rust, and 25 to 35 µs in JavaScript, on a busy machine | `cargo run --release -p murmuration-game --example rule` | `8446c358` |
| A front end's longest frame in that state, at 2,000 moves a second, with six sessions on the machine | 11 to 26 ms in Node.js and Python, and once 89 ms while the host stole time | [`bench/games.sh`](../bench/games.sh) | `1794695d` |
| 50 peers that play 2,000 moves a second | A p99 of 635 to 831 ms, and a third of a core each. Only the scenario's limit on upload failed | `murmuration-lab swarm scenarios/skyreach.toml --peers 50 --seconds 20 --genesis --game FILE` | `1794695d` |
| A [random number](../docs/rules.md#random-numbers), among 1 to 16 members on the loopback of a busy machine | 49 to 261 ms at the median, where a move took 22 to 143 ms | [`bench/chests.py`](../bench/chests.py) | `6b970891` |
| Joining a world of 10 million events and 20 MB of state, at 50 Mbit/s | 5.3 to 6.3 s to the first move's outcome | [`bench/join.py`](../bench/join.py) | `bb491781` |
| Returning to that world after a hundredth of its state has changed, at a million events | 1.9 to 2.6 s | The same | `ae4e5466` |
| Replaying missed events | 172,000 a second | [`bench/sustain/catch_up.py`](../bench/sustain/catch_up.py) | `46ce1dc1` |
| Serving 500 HTTP streams of 2,000 events a second | 56% of a core, and 76 MiB | [`bench/sustain/readers.py`](../bench/sustain/readers.py) | `46ce1dc1` |
| 90,000 clients of 10,000 members, simulated | A p99 of 1,074 ms, and no miss. The members' p99 rose from 749 to 831 ms | `murmuration-lab sim scenarios/clients.toml --peers 10000 --seconds 15` | `5d59fc16` |

Prediction, sustained publishing, a page's costs and 20,000 real clients were last measured [on earlier releases](7602-fit-to-hand-over.md#rows-that-left-the-benchmarks). The run of those clients failed, with 300 hung calls.
