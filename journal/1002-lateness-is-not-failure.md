# 1002. Lateness is not failure

**The problem.** At `9709835`, 175 real peers of the reference workload on 32 cores accepted 7 to 23% of their calls, with a p99 of 16 to 26 s, and never recovered. The simulator saw nothing wrong.

Earlier real runs of that commit, in which other tenants stole up to 1.3 cores of the large machine:

| Peers | Machines | Busy | Commit | p50 (ms) | p99 (ms) | Calls accepted | Upload | Notes |
|---|---|---|---|---|---|---|---|---|
| 1,000 | 48 of 8 cores | 70% | `9709835` | 853 | 2,648 | 100% | 2.6 | With `--genesis`, so no real joins. It was collapsing at the end |
| 175 | 1 of 32 cores | 85% | `9709835` | 7,251; 6,480; 4,990 | **17,839; 15,252; 16,566** | **22%; 31%; 42%** | | **Collapsed.** 30 s of load |
| 200 | The same | | `9709835` | 4,990; 6,968; 9,042 | **14,854; 9,432; 17,864** | **2%; 1%; 3%** | | **Collapsed** |

**How we knew the cause.** With [a model of the processor](1004-the-simulators-processor.md), simulated worlds fell in the same way, and could be traced. A burst of work makes some hubs' reports late. The hubs' drafts then differ, and the round is contested.
Every reaction to that added load: shorter patience, each vote to two hubs and then to the standbys, a sum for each straggling vote, hubs that resigned, and publishers that stamped again and turned to gossip. Refusing calls hardly helped, since most of the work is for each round.

**The rule.** A peer measures whether the *whole world* is slow. If it is, each wait grows by that much, and nothing that adds load is set off by lateness. [1003](1003-a-slower-world-does-less-work.md) is the other half: such a world also does less.

## Measuring slowness

| Option | Result |
|---|---|
| The peer's own late ticks | They show only its own machine, and only once that is starved |
| Twice the upper quartile of all heartbeats' excess delay (the first trial) | It works, but a link that speaks often counts often, and a quarter of the samples can inflate it |
| **One mean for each neighbouring voter, the median of those, in the better direction** | Chosen, as the *slack*. Under half of the voters cannot move it, and a queue on one line does not count |
| The same in councils of up to 64 | It broke tests of small worlds on slow lines, whose queues look alike. Slack applies only where there are hubs, so [small worlds gain nothing yet](1083-what-the-processor-model-found.md) |

## Keeping drafts alike

| Option | Result |
|---|---|
| Each hub waits three times the excess of this round's later reports (the first trial) | Drafts came so late that seats voted for their own pools. Dropped |
| Wait for hubs that have reported regularly, if more are missing than loss explains | Kept |
| The above alone | Rounds still split. Traces showed one hub about 200 ms late, with a parcel that no other had admitted: some hubs drafted before its report and some after |
| **A hub marks its own late report as tardy,** and one or two of those put no parcel in a draft | Kept. A hub waits up to three rounds if one more such report could decide a parcel |

## Faults that were met on the way

- A parcel that came early was admitted as watched, and then never passed to the feeders when its publisher submitted it. That was an old bug.
- Hubs were blamed for a missing parcel at delivery. After a stall, many rounds are delivered at once, and good hubs were shunned. They are now judged when the proof is learnt.
- Hubs with few subscribers also served as parents, and gave 60% of their line. A hub that is overdrawn now stops relaying: 43, 40 and 42% on three seeds, simulated.

## Results

Simulated, 300 peers, seed 1, as calls accepted and p50/p99 in ms. The last column includes 1003.

| Scenario | Before | The first trial | Now |
|---|---|---|---|
| `busy-machines` | 65%, 3,100/9,758 | 100%, 965/1,410 | 100%, 841/1,468 |
| `famine` | 65%, 2,970/11,679 | | 100%, 889/2,289 |
| `busy-machines` with dearer packets, so that hubs run out of time first | 69%, 4,044/11,238 | | 100%, 754/1,084 |

On real processes these cures alone were not enough: 80 peers on 10 shared cores accepted 89.5%, at 3,703/8,266 with 26 contested rounds. The real runs of the whole change are in 1003.

## Not done

- **Replacing hubs a few at a time.** A council's hubs are part of the ledger, whose bytes are hashed into the chain, so a new way to draw them needs a ledger with versions. A draw still costs a burst of handshakes.
- **Deleting the escalations.** Shorter patience and votes to the standbys are what carry a fast world past dead or lying hubs. They stay, and are off while there is slack.
