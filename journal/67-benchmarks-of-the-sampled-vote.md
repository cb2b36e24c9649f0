# Benchmarks of the sampled vote

These were the project's figures until the council replaced that vote ([72](72-the-council.md)). [docs/benchmarks.md](../docs/benchmarks.md) has today's.

Every figure here is from real processes unless it says `sim`. Unless a section says otherwise, they ran
on one 32-core virtual machine that was busy with other work (load average 70 to 180), with raised
scheduling priority. Expect lower tails on a quiet machine, above all for the systems that answer in
milliseconds. Upload is in multiples of the payload stream, which is 1.6 Mbit/s at 2,000 events/s.

## The reference workload at 10,000 peers (`sim`)

```sh
murmuration-lab sim scenarios/skyreach.toml --seed K --report report.json
```

That is 150 s at 2,000 events/s, or 2.9 billion deliveries. No run had a violation, a `lost` gap or a second world, and
each accepted over 99.99% of the calls at healthy peers.

| Commit | Seed | Misses | p50 (ms) | p99 | Slowest | Worst peer's p99 | Mean upload | p99 peer's |
|---|---|---|---|---|---|---|---|---|
| `d1bbe6d` | 8111 | 0 | 681 | 781 | 1,513 | 944 | 3.04 | 5.38 |
| `61eb164` | 8112 | 0 | 680 | 780 | 1,582 | 1,071 | 3.04 | 5.34 |
| `d1bbe6d` | 8113 | 0 | 680 | 781 | 1,545 | 1,046 | 3.03 | 5.35 |
| `59b36e7` | 8118 | 0 | 676 | 776 | 1,570 | 930 | 3.03 | 5.35 |
| `61eb164`, 1,000 peers | 8114 | 0 | 649 | 743 | 1,409 | 921 | 2.96 | 5.47 |
| Required | | 0 | | 1,300 | 4,000 | 2,000 | 3.3 | Twice the mean |
| Aim | | | | 800 | 2,000 | 1,300 | **2.3, missed** | |

From 1,000 to 10,000 peers the p99 grows by 5% and the upload by 3%. Of the three streams that a peer uploads, about 1.35 are
the events with their signatures, 0.55 duplicates, 0.65 packet headers, and the rest votes and announcements. The leanest setting that
[we tried](11-spread.md) reached 2.52, at a p99 of 919 ms.

Before [catch-up was rebuilt](20-joining.md), two of four such runs broke the limits, through peers that had just joined: seed 7701 had 965
misses and a slowest delivery of 5.2 s, and seed 7703 one of 4.6 s (`e950ffd`). A run takes about 4.5 core-hours and 12 GiB.

### Before and after the defences

The same with `--seconds 30`, on seeds 8300 to 8302, alternately on an idle machine. `e01d32d` is before these defences against
[cheaters](../docs/security.md), and before the new catch-up too. Neither had a violation or a miss.

| Commit | p99 (ms) | Slowest | Mean upload | p99 peer's |
|---|---|---|---|---|
| `e01d32d` | 783; 783; 783 | 1,755; 1,525; 1,507 | 3.01; 2.99; 2.99 | 5.38; 5.37; 5.39 |
| `6ec3b8c` | 778; 777; 777 | 1,516; 1,515; 1,601 | 3.02; 3.00; 3.00 | 5.47; 5.43; 5.51 |

### The three failures, and other sizes (`sim`)

Each is `sim scenarios/NAME.toml`, with 10,000 peers for 60 s unless it says otherwise. All passed, with one world, no violation and no miss.

| Scenario | Commit, seed | Accepted | p50 (ms) | p99 | Slowest | Mean upload |
|---|---|---|---|---|---|---|
| `bloat` | `d1bbe6d`, 8102 | 77% | 716 | 1,159 | 4,063 | 2.36 |
| `stale-views` | `d1bbe6d`, 8103 | 100% | 948 | 1,108 | 2,055 | 3.69 |
| `stale-views` | `6ec3b8c`, 8108 | 100% | 953 | 1,113 | 1,843 | 3.69 |
| `stale-views-20` | `61eb164`, 8106 | 99.9% | 1,073 | 1,796 | 3,438 | 4.00 |
| `clock-skew` | `61eb164`, 8105 | 100% | 679 | 782 | 1,458 | 3.01 |
| `slow-network`, 1,000 peers | `61eb164`, 8115 | 100% | 1,138 | 1,303 | 2,052 | 3.13 |
| `skyreach`, 50,000 peers, 100 events/s, 10 s | `9722775`, 8116 | 100% | 744 | 839 | 1,432 | 16.4 |

In `stale-views-20` one healthy peer was evicted. `bloat`, both `stale-views` and the run of 50,000 have all failed on earlier code, with 6,039, 18,740 and 84,469 misses and five
newcomers that never joined, and `stale-views-20` also
gave some newcomers no live contact at all, which [no longer happens](../docs/lab.md). `bloat` at 300 peers has failed its test of the p99 after
the burst on two of seven runs. [Cheaters](../docs/security.md) have their own figures.

## On several real machines

1,000 real processes ran on 40 virtual machines of 8 cores, with an MTU of 1,500 and tunnels between them
that share those cores. The reference network's delay, loss, uplinks and churn came on top. The machines'
hosts had other guests, and processors differ between them. [swarm.md](../docs/lab.md#real-peers) has the procedure, and
[bench/results](../bench/results/thousand.jsonl) has every run at this size, with each machine's load.

```sh
murmuration-lab swarm scenarios/skyreach.toml --peers 1000 --seconds 300 --seed 8401 \
  --hosts $HOSTS --machine $I --start-at $START --dir run --history $I.history    # on each machine
murmuration-lab check *.history
```

**No run had a violation or a second world, and nothing accepted was lost.** These are at `d1bbe6d`, at 2,000
events/s, with 256 MiB of retention. Figures in brackets are from `sim` with the same seed.

| Scenario, seconds, seed | Misses | p50 (ms) | p99 | Slowest | Mean upload | Clock error (ms) | Verdict |
|---|---|---|---|---|---|---|---|
| `skyreach`, 300, 8401 | 0 of 582 million | 731 (649) | **932** (742) | 2,611 (1,305) | **2.87** (2.96) | 22 | Passed |
| `bloat`, 60, 8403 | 0 | 824 (681) | 2,317 (863) | 6,504 (2,059) | 2.23 (2.21) | 10 | Passed |
| `stale-views`, 60, 8404 | 0 | 938 (819) | 1,269 (973) | 2,789 (1,687) | 3.02 (3.12) | 10 | Passed |
| `clock-skew`, 60, 8405 | 0 | 743 (652) | 1,219 (745) | 2,581 (1,347) | 2.87 (2.97) | 9 | **Failed** |
| `ramp`, 90, 8406 | **76,605** | 1,017 (660) | 3,086 (755) | 13,594 (1,563) | 2.50 (2.53) | 11 | **Failed** |

All five pass in `sim`. The first formed by real joins, in 23 s, and the others with `--genesis`. In `clock-skew`
a quarter of the machines also had their wall clocks an hour out.

**The failures** come from machines that were short of processor time. To test that, we ran both again with the
same seeds on 51 machines.

- `ramp` had its misses at 6 peers on 3 nearly saturated machines, from 6,000 events/s up. All were delivered, within 8.4 s of acceptance.
  On 51 machines it passed.
- In `clock-skew` the unskewed peers' p99 rose 1.23 times, against a limit of 1.1. Four fifths of the calls that took over a
  second were at one machine, which lost 2.6 cores to its host. On 51 machines it met that limit and **failed
  another**: an event sorted 1,425 ms from its call, against 1,000. Its publisher was not skewed, and its machine lost 3.7 cores.
- Earlier, at `a76da3a`, `clock-skew` and `stale-views` passed, `ramp` had 979 misses, and **`bloat` had 35,205**, at 7 peers on 2
  machines during the burst. So `bloat` passes here with little to spare.

The world admits what most of its members can bear. It does not slow down for a few that lack the processor time.

**Each machine**, in the five-minute run:

| | Least | Median | Most |
|---|---|---|---|
| Cores busy, of 8 | 3.3 | 4.8 | 5.7 |
| Cores stolen by the host | 0.1 | 0.4 | 3.7 |
| A peer's share of a core | 10% | 13% | 15% |
| Share of the time that a peer waited for a core | 3% | 9% | 47% |
| A peer's memory (MiB) | 47 | 53 | 58 |
| Mean sync (ms) | 1.7 | 3.5 | 23 |

**The kernel's byte counts agree.** In that run the peers counted 167.3 GB and the interfaces between machines 151.7,
which leaves out packets within a machine. So in two shorter runs we counted all the peers' packets with nftables. That
gave 1.0003 and 1.001 times the peers' own count, of which 4% and 3% stayed within a machine.

**Why it is slower than `sim`.** Under load the real round trip between machines was 12 ms, on top of the
scenario's. Given that and syncs of 4 ms, `sim` adds 52 ms to its median, of the 82 that we saw. The tail is from the three
machines that lost most to their hosts: they had 8% of the calls, and 97% of those that took over a second.

### Raising the rate

`ramp` on 51 machines, with `check --during x2` and so on. The last column is the run on 40.

| Events/s offered | Accepted (`sim`) | p50, p99 (ms) | Mean upload (Mbit/s) | p99 on 40 machines |
|---|---|---|---|---|
| 3,000 | 100% (100%) | 734, 841 | 6.2 | 1,333 |
| 4,000 | 100% (100%) | 744, 875 | 7.7 | 1,603 |
| 6,000 | 96.5% (95.5%) | 793, 1,134 | 10.4 | 2,929 |
| 8,000 | 76.0% (74.9%) | 836, 1,268 | 11.2 | 3,822 |

It levels off at about 6,100 events/s. That is admission control, and not the machines, since `sim` stops at the same
rate. Two of its limits happen to meet there: the world's default capacity of 1 MiB/s, and what the mean uplink
can relay. In `sim`, doubling either alone accepts 76 to 77% of 8,000 events/s, and doubling both accepts all. The busiest
twelve publishers got 83% of the real refusals.

### Faults from outside, at full load

One run of `skyreach` for 260 s (`d1bbe6d`, seed 8402) had **0 violations, 0 misses in 378 million, and one world**. So did two
earlier runs of the same faults, at `e01d32d` and `a76da3a`. None meets `skyreach`'s limits on latency and acceptance, which are for a
calm run. Figures are for the 17 to 44 s around each fault, at the peers that were healthy. Latency is from the call, so the
slowest are calls that waited out the fault at a peer that it struck.

| Fault | Longest stall (ms) | p99 | Slowest |
|---|---|---|---|
| One machine's power cut for 6 s | 692 | 1,207 | 2,974 |
| One paused for 8 s | 843 | 1,248 | 11,635 |
| 30 to 40 ms of real delay and 3% loss on all, for 15 s | 1,284 | 1,798 | 3,081 |
| Cut 75/25 for 12 s | 1,459 | 1,912 | 9,355 |
| Cut 50/50 for 10 s | 864 | 2,422 | 3,456 |
| A quarter cut off one way for 8 s | 1,184 | 8,678 | 10,338 |
| Every machine's power cut for 5 s | 767 | 1,186 | 2,095 |
| One lost for good (its power cut, and never restored) | 824 | 1,246 | 2,232 |

Nobody counts as healthy in the even cut or the blackout, so those stalls are not in the table. The even cut stopped acceptance
for 11 s. The blackout stopped it for 16 s, of which 3 to 4 went on the harness's own restart. That left 2.9% of the calls at
healthy peers in its window unaccepted.

### Earlier runs

| Peers, machines, commit | Events/s, seconds | Misses | p50, p99, slowest (ms) | Mean upload |
|---|---|---|---|---|
| 1,000, 48, `e01d32d` | 2,000, 75 | 0 | 784, 1,157, 2,695 | 2.94 |
| 1,000, 5, `2ab3804` (`slow-motion`: rounds of 1 s) | 20, 90 | 0 | 1,447, 1,970, 2,793 | 8.53 |
| 80, 4, `a25fe65` | 2,000, 100 | 0 | 718, 867, 1,238 | 2.41 |

In small worlds the busiest peers upload more than twice the mean (4.5 times at 80 peers), since one publisher has a fifth of the
load. Outside faults on 80 peers at `2ab3804` gave **4,885 misses**; [the journal](64-a-thousand-real-peers.md) traces them.

## One peer

The simulator records every input of one peer of the reference workload. The shipped core then gets them
again at their real pace, with real QUIC links and a real log, but without the HTTP API.

```sh
murmuration-lab record scenarios/skyreach.toml --seconds 185 --out skyreach.inputs    # 15 minutes on 32 cores
cargo run --release -p murmuration-lab --example one_peer -- skyreach.inputs
```

With 10,000 members at 2,000 events/s, at `a76da3a`, on an idle machine (AMD EPYC, virtual). Each cell has
three plays of one recording.

| Seconds of load | 0 to 60 | 60 to 120 | 120 to 180 |
|---|---|---|---|
| Share of a core (%) | 15.2, 18.4, 18.8 | 19.3, 19.0, 19.0 | 19.6, 18.9, 19.3 |
| Memory at the end (MiB) | 20.0, 20.2, 20.0 | 20.3, 20.2, 20.4 | 20.4, 20.6, 20.5 |

That is within 20% of a core on average, but only just: 6 of the 54 spans of 10 s were over, the worst at 21.2%.
It misses the aim of 10%, and meets the aim of 50 MiB. The log takes 0.4 MB/s, or about 35 GB a day.

A world of **100** members was played for 15 minutes, at `2b13fe1`, on a busy machine. Its peer took 7.7 to 14.5% of a
core, with no trend, and went from 12.6 to 13.6 MiB. A third of that rise is the log's index, which stops growing
at 1 MiB; we have not traced the rest.

## The most that one machine holds

```sh
murmuration-lab swarm scenarios/skyreach.toml --genesis --peers 180 --seconds 30     # and --rate 200
murmuration-lab swarm scenarios/slow-motion.toml --genesis --peers 2000 --seconds 15
```

Real processes behind the reference network, on a virtual machine with 32 cores and 125 GiB that ran nothing else.
Its host did, and took up to 6 of the cores. Every run had 0 violations and 0 misses, and accepted at least 99.99%.

| Peers | Events/s | Round | p99 of each run (ms) | Cores that the host took | A peer's share of a core | Commit |
|---|---|---|---|---|---|---|
| **180** | 2,000 | 100 ms | 1,145; 1,122; 1,107 | 0; 4.1; 4.1 | 12 to 13% | `a76da3a` |
| 200 | 2,000 | 100 ms | 3,037 | 5.3 | 12% | `81a40d2` |
| 260 | 2,000 | 100 ms | 3,870 | 3.8 | 10%, all it could get | `81a40d2` |
| **400** | 200 | 100 ms | 935; 1,551; 1,750 | 0; 2.2; 3.6 | 7% | `a76da3a` |
| 480 | 200 | 100 ms | 3,326 | 6.0 | 5%, all it could get | `7a4abeb` |
| **2,000** | 20 | 1 s | 3,741 | 1.1 | 1.2% | `7a4abeb` |

So it holds 180 peers at the full rate within the p99 of 1.3 s, and 400 at a tenth of it while it has all its
cores. With more it [slows down](47-starvation.md). The single runs had 15 or 20 s of load, and we
tried no more than 2,000, which keep 24 cores busy and take 51 GiB. The runs of 180 fail one condition of
`skyreach`: in so small a world the 99th-percentile peer uploads 2.8 to 3.0 times the mean.

## Beside JGroups SEQUENCER and NATS JetStream

```sh
sudo bench/run.sh kill.jsonl
sudo MEMBERS=20 bench/run.sh freeze.jsonl -fault freeze -warm-up 5s -steady 5s -after 60s
```

All three get the same 500 events a second of 100 bytes, from Zipf publishers, open loop, on loopback
with 1,500-byte packets and no delay or loss. They take turns, three times each, and every delivery is
checked. Cells give the median and the range. Murmuration is at `8516f27`, with its default 100 ms
rounds. The trials are in [bench/results](../bench/results).

![Latency, the busiest node's upload and the stall, against the number of members](../docs/side-by-side.svg)

| Members | System | p50 (ms) | p99 (ms) | Busiest node's upload (x payload) | Stall after the leader is killed (ms) |
|---|---|---|---|---|---|
| 5 | Murmuration | 100 (100 to 102) | 153 (152 to 155) | **2.6** (2.6 to 2.6) | **128** (115 to 142) |
| | JGroups | **1.2** (1.1 to 1.2) | 21 (7 to 43) | 9.8 (9.7 to 9.8) | 1,093 (1,062 to 1,891) |
| | NATS | 3.6 (3.5 to 4.3) | **20** (10 to 22) | 18 (15 to 24) | 7,500 (5,153 to 7,951) |
| 20 | Murmuration | 107 (107 to 107) | 159 (157 to 161) | **7.4** (7.3 to 7.4) | **130** (129 to 138) |
| | JGroups | **1.7** (1.6 to 1.8) | **8** (8 to 12) | 46 (46 to 46) | 1,803 (1,653 to 1,832) |
| | NATS | 4.8 (3.6 to 5.0) | 24 (14 to 95) | 38 (36 to 53) | 6,172 (5,119 to 7,027) |
| 80 | Murmuration | 121 (116 to 128) | 173 (169 to 187) | **11** (11 to 11) | **203** (195 to 219) |
| | JGroups | 4.5 (3.4 to 6.6) | 27 (15 to 51) | 175 (166 to 182) | 1,848 (1,616 to 1,980) |
| | NATS | **4.4** (4.4 to 6.0) | **23** (16 to 26) | 125 (123 to 132) | 5,745 (4,920 to 6,447) |

When the leader falls silent instead, as in a power cut, 20 members stall for 150 ms (149 to 182) with
Murmuration, 6.6 s (6.1 to 7.2) with NATS, and 50 s with JGroups (49 s to over 60 s, when that trial ended).

**Where Murmuration loses.**

- **Latency, by 20 to 85 times at the median.** A leader orders an event at once; Murmuration waits
  for its round to end and then votes. Shorter rounds narrow this (p50 23 ms in `lan`, below, which adds
  delay to the disk and the network) and do not close it. With a server that you trust, use a leader.
- **Total bytes.** At 80 members the mean peer sends 3.4 times the payload, and the mean JGroups member 2.5.
  Murmuration spreads the cost; it does not lower it.

**What was checked.** Murmuration and NATS had no violation and no missing event in any trial. JGroups
had some in 4 of the 9 trials in which its coordinator was killed: once 5 deliveries were missing,
twice one pair of events came in another order at some members, and once (80 members, load average
163) there were 57,663 violations and 45,218 missing deliveries. That last trial ran before the harness told
kinds of violation apart or kept the JVM's warnings out of the stream, so it may be the harness's fault.

**How each is set up.**

- **Murmuration** signs, encrypts, and syncs at every member. It has no leader, so the founder is killed.
- **JGroups 5.5.7** has the stack of its own `sequencer.xml` over TCP, since the internet carries no
  multicast, with its default timeouts. Shorter ones would cut the 50 s. It writes nothing to disk.
- **NATS 2.15.3** has three more processes, the servers, with one stream of three replicas and
  `sync_interval: always`. Its client's ordered consumer left some members stalled for over 30 s, so
  the harness resumes consumers itself, sooner.
- Upload is counted by the kernel for each process, with all IP headers and acknowledgements.

## Beside EpTO as published

```sh
sudo MEMBERS=20 SYSTEMS="murmuration baseline" bench/run.sh baseline.jsonl \
  -rate 50 -warm-up 3s -steady 10s -after 4s      # and -rate 2000
```

The baseline is commit `ed23ad7`. This is loopback again, with no cap on uplinks, which is kind to it;
[the journal](01-textbook-baseline.md) has it on the reference network.

| Events/s | System | p50 (ms) | p99 (ms) | Busiest node's upload (x payload) | Deliveries missing, in three trials |
|---|---|---|---|---|---|
| 50 | Murmuration | 106 (102 to 107) | 157 (156 to 158) | 18 (17 to 19) | 0 |
| | Baseline | 351 (348 to 351) | 487 (474 to 489) | 88 (88 to 90) | 0 |
| 2,000 | Murmuration | 113 (108 to 116) | 164 (160 to 170) | 6.5 (6.4 to 6.6) | 0 |
| | Baseline | 2,176 (2,173 to 3,776) | 3,113 (2,850 to 6,067) | 444 (291 to 456) | 79,701 |

## Beside iroh-gossip: the price of order (`sim`)

```sh
bench/gossip/run.sh 1000 2000     # peers, events/s; also 1000 200 and 3000 200
```

iroh-gossip 0.101 (HyParView and Plumtree) promises no order. Its own state machine gets the schedule,
payloads, churn, uplinks and loss of `skyreach`, for 10 s of load and 8 s of calm, on seeds 1 to 3. It runs
with its defaults, and as "fast": 8 neighbours, not 5, and a 10 ms graft timeout, not 80
([why](63-price-of-order.md)). Murmuration is at `c857b36`. An event is missed at a healthy peer that
lacks it after 4 s; a run owes about 20, 2 and 6 million deliveries, in the table's order. Neither system
repeated or forged one. The runs are in [bench/results](../bench/results/gossip.jsonl).

| Peers, events/s | System | p50 (ms) | p99 (ms) | Mean upload (x payload) | Missed, by seed | Of those, never delivered |
|---|---|---|---|---|---|---|
| 1,000, 2,000 | Murmuration | 645 (644 to 647) | 741 (738 to 743) | 2.95 (2.94 to 2.96) | 0; 0; 0 | 0; 0; 0 |
| | iroh-gossip | 917 (839 to 930) | 3,262 (2,739 to 3,413) | 3.93 (3.92 to 4.02) | 381,969; 236,095; 329,296 | 240,352; 135,097; 165,671 |
| | iroh-gossip, fast | 501 (496 to 508) | 7,151 (6,881 to 7,583) | 6.69 (6.67 to 6.70) | 858,671; 843,345; 775,246 | 342,636; 312,610; 327,152 |
| 1,000, 200 | Murmuration | 627 (627 to 630) | 725 (722 to 727) | 8.94 (8.92 to 9.20) | 0; 0; 0 | 0; 0; 0 |
| | iroh-gossip | 758 (723 to 783) | 1,284 (1,218 to 1,318) | 5.38 (5.22 to 5.41) | 0; 0; 0 | 0; 0; 0 |
| | iroh-gossip, fast | 414 (411 to 415) | 715 (707 to 728) | 9.61 (9.58 to 9.65) | 988; 0; 0 | 0; 0; 0 |
| 3,000, 200 | Murmuration | 635 (632 to 636) | 728 (728 to 732) | 8.78 (8.75 to 9.12) | 0; 0; 0 | 0; 0; 0 |
| | iroh-gossip | 886 (876 to 888) | 1,413 (1,371 to 1,464) | 5.28 (5.18 to 5.30) | 0; 0; 0 | 0; 0; 0 |
| | iroh-gossip, fast | 482 (475 to 482) | 800 (789 to 826) | 9.54 (9.51 to 9.61) | 3; 0; 0 | 0; 0; 0 |

At the full rate iroh-gossip misses 1.2 to 1.9% of deliveries, and about 4% when fast. Its tree takes no
account of uplinks, and one copy of the stream is twice what the weakest can send.

**Where Murmuration loses.**

- **Latency, at a rate that gossip can bear.** For about the same upload, order costs 150 to 210 ms at the median,
  a third to a half more. With 12 neighbours and 50 events/s, gossip's median fell to 318 ms (one run).
- **Upload at low rates.** At 200 events/s Murmuration sends 1.7 times as much as the defaults do.
- **Evenness.** At the full rate Murmuration's p99 peer sends 1.9 to 2.03 times the mean, and iroh-gossip's
  1.4. On seed 3 that fails the scenario's limit of 2.

**What iroh-gossip is charged.** Its encoded messages with their 4-byte lengths, and 63 bytes a packet of
up to 1,500. Messages written in the same millisecond, or waiting for the uplink, share packets. A lost
packet goes again after 9/8 of a round trip, and holds up its stream. A dial takes one round trip, and a dead
neighbour is noticed in 2.5 s. Unlike Murmuration it pays nothing for handshakes, lone acknowledgements,
signatures or a disk; it knows its uplink's rate, its queues have no bound, and it owes nothing for a publisher
that is about to stop. Neither is charged for processor time or slowed by congestion control. The streams
are our model of QUIC, not checked against real iroh nodes. An application that packed several events
into one message would lower its upload; we did not try that.

## A hundred real peers on one machine

```sh
murmuration-lab swarm scenarios/NAME.toml --peers 100 --rate 200    # lan: no options
```

All but `lan` have the reference network's delay, loss, uplinks and churn ([swarm.md](../docs/lab.md#real-peers)). One run each, with
seed 1. Earlier runs on earlier code, some of which failed, are in [the journal](61-real-runs.md).

| Scenario | Commit | Violations, misses, worlds | Accepted at healthy peers | p50, p99, max (ms) | Longest stall (ms) | A peer's share of a core |
|---|---|---|---|---|---|---|
| `skyreach` | `96e4808` | 0, 0, 1 | 100% | 634, 730, 1,015 | 687 | 12% |
| `partitions` | `96e4808` | 0, 0, 1 | 99.99% | 677, 1,561, 7,843 | 867 | 13% |
| `power-loss` | `0cdb44a` | 0, 0, 1 | 100% | 709, 940, 1,315 | 866 | 10% |
| `mass-crash` | `96e4808` | 0, 0, 1 | 100% | 658, 1,021, 1,666 | 747 | 13% |
| `lan`: 50 peers, 10 ms rounds | `96e4808` | 0, 0, 1 | 100% | 23, 55, 102 | 71 | 28% |

At `59b36e7`, on a quiet machine, `lan` had a p50 of 20 ms and a p99 of 39, and `growth` passed with a p99 of 732.

The simulator agrees with the first of them:

| | p50 (ms) | p99 (ms) | Mean upload (kbit/s) | p99 peer's upload (kbit/s) |
|---|---|---|---|---|
| `swarm` | 634 | 730 | 1,371 | 2,241 |
| `sim` | 638 | 738 | 1,386 | 2,415 |
