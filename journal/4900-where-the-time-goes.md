# 4900. Where the time goes

**The question.** No more than 1,000 real peers have ever run, and the design is about to change for a world of 10,000. Which phase of a real call takes the time at that size, and do the last peers compute, send or wait?
A council of 2,048 seats with 90 hubs exists only in a world of thousands, so one machine cannot tell. A trial on six machines comes first, to find how many peers one of them carries.

**The answer.** 5,000 real peers kept one order, with a p99 of 2,367 ms. **10,000 did not start at all.** The peers mostly wait for each other, and the two votes take half of the time.

All runs are real processes of `79fdbaa9`, built without link-time optimisation, with `skyreach` at 2,000 events a second for 20 s. The machines were virtual, with 8 cores of an AMD EPYC each, and shared their hosts with other tenants. We could have no more than 256. Each figure is from one run.

```sh
murmuration-lab swarm scenarios/skyreach.toml --peers 5000 --seconds 20 --seed 63003 --genesis --program murmuration --hosts … --machine I …
```

| Peers | Machines | Start | Seed | Result |
|---|---|---|---|---|
| 234 | 6 | All at once | 63001 | The p50 was 815 ms and the p99 1,336, with no miss. The machines were 67% busy |
| 10,000 | 256 | All at once | 63002 | No call was accepted in the 80 s from the start to the end |
| 5,000 | 256 | All at once | 63003 | They were live in 20 s. The p50 was 1,182 ms and the p99 2,367. There was no violation, and everything was delivered, but 24,643 of 198 million deliveries missed 40 rounds, and 11 calls hung |
| 10,000 | 256 | Real joins | 63004 | The world reached 2,000 members in 40 s, and gained only ten in the next 85. We then stopped it |

**A wrong guess.** The trial had 39 peers on each machine, so we expected 10,000 to run slowly on 256. It said nothing about starting, which costs far more with a council of 2,048.

## The table, for 5,000 peers

The limit for a p99 is set by distance, and not by processors or lines. A home line needs three hops to reach 2,048 seats, and each vote takes three more. With 17 ms of access and jitter for each hop, a call from Asia is final in Asia after **483 ms with two votes, and 402 with one**. That is calculated, and has no waiting in it.
The tunnels between these machines had a round trip of about 20 ms, which adds up to 90 ms over nine hops. **The run took 4.9 times the limit, or 4.1 times with the tunnels.**

Times are in milliseconds, over all peers and rounds, as each peer measured them. The last two columns are medians for comparison: 175 real peers on one quiet machine (seed 61002, with a p99 of 759 ms), and 10,000 simulated peers at `01a52e50`.

| Phase | Half | 90% | 99% | Last | Long tail | 175 real | 10,000 simulated |
|---|---|---|---|---|---|---|---|
| From the call until it is signed | 74 | 200 | 392 | 4,864 | 4,664 | 32 | |
| From the call until its round ends | 224 | 472 | 864 | 5,760 | 5,288 | 100 | 105 |
| From then until a hub reports | 14 | 66 | 168 | 752 | 686 | 13 | 14 |
| … a seat has the draft | 272 | 368 | 544 | 1,440 | 1,072 | 188 | 191 |
| … a peer has the parcels | 424 | 608 | 848 | 3,264 | 2,656 | 188 | 303 |
| … a seat has the certificate | 576 | 688 | 1,280 | 1,984 | 1,296 | 336 | 349 |
| … a peer has the proof | 880 | 1,008 | 1,600 | 2,944 | 1,936 | 496 | 541 |
| … it has synced the round | 912 | 1,216 | 1,792 | 4,736 | 3,520 | 504 | |
| **From the call to delivery** | **1,182** | **1,580** | **2,367** | **11,360** | **9,780** | **610** | **653** |

A typical call thus waits 224 ms for its round to end, 272 for the draft, 304 for each vote, and 32 for earlier rounds and the disk. Every one of those steps is 1.4 to 2.1 times as long as in the simulator. Only about 118 of the 210 rounds had events, since the peers judged the world slow and skipped every other round.

**What the machines did.** These are medians over the machines, each of 19 or 20 peers, so they do not add up exactly.

| | Of a machine's 8 cores | For one peer |
|---|---|---|
| Computing | 1.7 in the program | 11% of a core with the kernel's part: 10% for a member, 12% for a seat and 29% for a hub. The busiest machine's hubs took 41% |
| Sending | 0.4 in the kernel, 0.3 in the harness and 0.4 in the tunnels | 3.7 Mbit/s on average. The busiest gave 51% of its line |
| On the disk | 0.2 idle while a write was under way | A sync took 9 ms, and 28 on the slowest tenth of the machines |
| Waiting for a core | 1.7 taken by other tenants, and over 3.6 on a tenth of the machines | 8% of the time, and 31% on the slowest tenth of the machines |
| Waiting for other peers | 2.3 idle | The remaining four fifths of the time |

The peers called 97% of their rounds slow. Seats put that down to the draft in 33% of those, to precommits in 31%, to prevotes in 20% and to a second attempt in 8%. Their own processor accounted for 4%, their disk for 2% and missing parcels for 0.2%.

**Why the last were last.** Their machines were slower.

| Cores that the machine lost | Machines | Waiting for a core | A sync (ms) | The typical peer's p50, p99 | The worst peer's p99 |
|---|---|---|---|---|---|
| Under 1 | 76 | 3% | 4 | 1,141, 2,068 | 2,232 |
| 1 to 2 | 74 | 7% | 7 | 1,154, 2,087 | 2,402 |
| 2 to 3 | 53 | 15% | 14 | 1,184, 2,127 | 2,452 |
| 3 to 4 | 36 | 27% | 25 | 1,241, 2,205 | 3,309 |
| Over 4 | 17 | 39% | 40 | 1,345, 2,387 | 7,179 |

The 50 peers with the worst p99 were on eight machines, and 49 of them had lost over half of their cores. But **peers on the quietest machines had a p99 of 2,068 too.** So the p99 is the world's, and not that of its slow members. It is probably made by contested rounds in two of the 22 seconds, and by calls that waited at slow publishers. We did not separate those two.

## What failed at 10,000

- **Starting all at once.** With no load, the median machine spent 3.9 cores in its 39 peers, which is as much as under full load. The peers went back and forth between `holding` and `catching_up`, and only one had been live by the time that the load began. On the machine that we looked at, peers waited for a core 48% of the time. 5,000 peers, with the same size of council, also held for about 6 s before they went live. We suppose that the first rounds are contested while connections are made, and that with half the processor time the further attempts cost more than they settle. It is not traced.
- **A wave of joins.** The harness starts four newcomers for each live peer, so 8,000 were applying to 2,000. The world had 65 contested rounds. The three seats that we looked at had clocks 1.3 to 1.9 s from their neighbours', and each had dropped 7,600 to 10,400 requests as over its limit.

Both states outlasted what set them off, which a slow world must not allow. Neither gave a wrong answer. `01a52e50` was not run at that size, so we cannot say whether the latest cures help or harm there. They are in [the known issues](../docs/known-issues.md#busy-processors), and have no test, since nothing smaller is known to show them.

## What follows

The machines mostly waited, so the way that they coordinate must change.

1. A step that waits for hubs takes as long as the slowest hubs that it needs, and a fifth of these machines were starved. The draft and both votes are such steps. Lighter hubs, and one vote in place of two, shorten them directly.
2. Skipping rounds doubled the wait for a round's end although the median machine was half idle. One budget should set that interval from what is really short.
3. A fallback must not cost more than what it replaces. Until that holds, 10,000 real peers cannot be measured on 2,048 cores.
4. The simulator's figure for 10,000 peers stands for quiet machines. It is not what shared machines give.
