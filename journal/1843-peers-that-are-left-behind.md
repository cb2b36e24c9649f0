# 1843. Publishers that find out last

All runs are simulated, at 2,000 events a second unless they say otherwise.

## Lying hubs

When all hubs began to lie, peers found them mute from 0.4 to 1.3 s later, and a few never did ([1620](1620-rounds-that-mute-hubs-strand.md)). Their swallowed parcels still reached their children, and so split rounds long after the rest had turned to gossip.

- A peer with no draft allowed 400 ms for a round that might have none. After a round of eight parcels it no longer does.
- The standbys' certificates put the finding off. A peer now also gives the hubs up if none has sent a certificate for 400 ms, and most publishers have turned to gossip.
- Repeats of swallowed parcels no longer count toward what a publisher may have in flight. That showed no gain by itself: 3,311 ms without, and 3,393 with.

| `hubs-lie-in-a-drawn-council` | Before | After |
|---|---|---|
| The first cure, with [1840](1840-redrafts.md)'s shorter wait for suggesters: p99 over 8 s, seeds 1 and 2 (ms) | 3,592; 3,836 | 3,311; 2,432 |
| The second: the slowest delivery over 14 s, seed 3 (ms) | 4,745, with 17 hung calls | 3,177, with none |

**Not built.** With no hubs, seats could vote at the round's end, since every parcel is early. That would save 200 ms of the median, and nothing at the onset, which sets the p99.

## A second try behind a slow line

In `cheaters` among 30 peers at 100 events a second, one call hung now and then. A peer on a weak line had its parcels left out again and again, and each try took 2.0 to 2.4 s. A call that was just under 2 s old was still tried again.
After a miss, the expiry is now shorter by what the uplink's lead exceeds three rounds. On seed 1 with `flood_events`, the hung call went, and the share of calls that were never refused fell from 99.5% to 99.4%.
Seed 807222477 with three lasting contacts passes, but other changes had already moved its hung call. Its slowest refusal fell from 3.4 s to 2.1.
