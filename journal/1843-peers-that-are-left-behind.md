# 1843. Publishers that find out last

All runs are simulated, at 2,000 events a second.

When all hubs began to lie, peers found them mute from 0.4 to 1.3 s later, and a few never did ([1620](1620-rounds-that-mute-hubs-strand.md)). Their swallowed parcels still reached their children, and so split rounds long after the rest had turned to gossip.

- A peer with no draft allowed 400 ms for a round that might have none. After a round of eight parcels it no longer does.
- The standbys' certificates put the finding off. A peer now also gives the hubs up if none has sent a certificate for 400 ms, and most publishers have turned to gossip.
- Repeats of swallowed parcels no longer count toward what a publisher may have in flight. That showed no gain by itself: 3,311 ms without, and 3,393 with.

| `hubs-lie-in-a-drawn-council` | Before | After |
|---|---|---|
| The first cure, with [1840](1840-redrafts.md)'s shorter wait for suggesters: p99 over 8 s, seeds 1 and 2 (ms) | 3,592; 3,836 | 3,311; 2,432 |
| The second: the slowest delivery over 14 s, seed 3 (ms) | 4,745, with 17 hung calls | 3,177, with none |

In `hubs-lie` among 1,000 peers, one run now [meets the target](6601-benchmarks-of-many-commits.md#simulated-peers) of 2.5 s. Only the calls of about one second had a p99 above that.

**Not built.** With no hubs, seats could vote at the round's end, since every parcel is early. That would save 200 ms of the median, and nothing at the onset, which sets the p99.
