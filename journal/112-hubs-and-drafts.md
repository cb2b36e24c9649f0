# Hubs, a cutoff near the publisher, and drafts

**Problem.** Attempt 0 needs the very same set at a quorum, and each seat decided by when a parcel reached *it*. One publisher that froze for
100 ms thus split the seats, and every later round waited behind that one. In `hitches` the p99 of peers that nothing struck was 1,498 ms, against 835 in a calm world.

All figures are simulated and are p50/p99 in ms, unless they say otherwise. Most are one short run each, with switches that the trial commits read from the environment.
"3,000/600" is `skyreach` with 3,000 peers and 600 seats, which has followers and runs in a minute. [The benchmarks](../docs/benchmarks.md) have the long runs.

## What won

1. A publisher hands each parcel to its five nearest hubs. They admit it until 12 ms after the round's end. Lateness is decided there, once.
2. A parcel that no hub acknowledges is stamped again at once, **under the same sequence number**. The ledger counts the first that is sealed in turn, so a hub that refuses and forwards all the same cannot cause a double delivery.
3. At the cutoff the hubs swap the *hashes* of what they admitted. One crossing later each has the same list, its draft.
4. Seats prevote their hub's draft **unseen**, while the bodies are still travelling. They precommit only with the set on disk.

Step 4 takes the spread of bodies off the first half of the vote. `vote.rs` did not change, since its rules never said which set to prevote. What changed is why a sealed set
can be had: [the guarantees](../docs/proof.md#the-proof) have the argument.

| 1,000 peers | p50/p99 | Upload |
|---|---|---|
| Roles by line only (`c0be45b`) | 666/760 | 3.09 |
| Hubs admit, and seats wait for the set before they prevote (`192f8b9`, `X_blind=0`) | 703/808 | |
| Hubs admit, and seats prevote unseen (`192f8b9`) | 567/692 | 2.81 |

So hubs alone made a calm world *slower*. The gain is all in prevoting unseen.

## Drafts differ when reports are lost

We first reckoned that five hubs for each parcel made lost reports harmless. In `stale-views` a third of the hubs had a draft of their own. A parcel left in time for its nearest *three*
hubs, so the other two often refused it, and with 15% of reports lost, 0.15³ × 130 parcels is 0.4.

| `stale-views`, 2,100 peers, 8 to 10 s, which includes the onset | Contested rounds |
|---|---|
| In time for three hubs | 32 |
| In time for all five | 14 |
| Three, and each hub echoes rare parcels to near hubs before it drafts | 12 |
| Five, and echoes | 4 |
| The same, and a hub waits longer the more reports it misses | 0 to 2 |
| Three, echoes, and ignoring reports that are later than their path explains | 33 |
| Seats wait a round longer for a draft before they prevote their own pool | 2, against 1 without |

Being in time for five cost 2 ms. The last two rows were dropped. A hub also waits longer after a late report would have changed its draft. In `peak-power-loss` that took the events
that were stamped again from 1,457 to 61 on one seed, but not on all.

**Accusations swamped the hubs.** At 10,000 peers `stale-views` still collapsed, 4 s in (p99 2,300 to 3,200). We blamed, in turn: the handover of feeders, pings that all came at once, and uplink estimates.
Counting a hub's bytes by kind showed that the drafts had tripled in length. Every member was accusing its three dead neighbours within the same two seconds, and a parcel costs the hubs
5 × 90 reports whatever its size. Large worlds now spread their accusations out, which adds about 3 s to an eviction at 10,000. **Any burst from thousands of distinct publishers will meet the same cost.**

## Contested rounds

One lying hub can contest every round, with a report of a parcel that does not exist. So attempt 1 has to be cheap. At 400 peers, with every cheat but the floods:

| | Proof in attempt 1, median, after the round's end | p99 |
|---|---|---|
| Patience from the stable age | 1,100 to 1,130 | 1,843 to 2,244 |
| Patience from the longest path | 955 to 975 | 1,834 to 2,112 |
| The same only after a contested round; and a suggestion must hold the drafted parcels that the seat has | 945 to 1,005 | 1,420 to 1,859 |

Short patience at all times cost a calm world 33 ms at p99, in suggestions that nobody needed. These runs were before fair shares were merged. Since then the same cheats give 2,200 to 3,300 at 1,000 peers.
The tail is events that a round left out, and that were stamped again: one loss at the busiest publisher is half a percent of a minute's events. Three more ideas changed nothing: preferring the least unfair
suggestion, having suggesters wait for drafted parcels, and suggesting only drafted parcels.

## When the hubs fail

With the hubs and their standbys dead the world stood still, since votes then went to one seat at a time. All seats are now ranked into crews, and a stall tries one crew after another. Seats pick the
crew by the stall's age, which they all see alike. A counter of their own would drift apart.

With all hubs lying, publishers at first kept using them, because a parcel that was left out of a *contested* round was not held against the hubs. Now any loss sends a publisher to gossip, for 2 s and then four times as long each time.
At 1,000 peers and full load `hubs-lost` had no hung call, and `hubs-lie` had 83 and 562 on two seeds, all in the first 10 s. With the standbys lost or lying too, at 400 peers and full load, which is 28% of the world and half of its strong lines, only 90% and 72% of the calls were accepted after 10 s.

## Left

- **`peak-power-loss` fails on most seeds**: p99 1,800 to 4,800 in the 10 s after. The busiest uploaders are half of the hubs and nearly all feeders. Before this design the world stopped outright (p99 7,516 and 43% accepted, at 2,100 peers).
  Noticing a dead hub sooner changed nothing. Next: have hubs gossip more as feeders stop answering.
- A single contested round in a minute still moves the p99 by 100 ms or more. Sending each seat two hubs' drafts was not tried.
