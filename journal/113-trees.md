# Trees for the bodies, and gossip for the names

**Problem.** With drafts ([112](112-hubs-and-drafts.md)) a seat had its certificate 338 ms after a round's end, and its last parcel after 367 to 415. Bodies had become the bottleneck, and they cost 2.85 times the payload.
All figures are simulated p50/p99 in ms, mostly one short run each.

| Bodies go by | Peers | p50/p99 | Upload | The most of any line |
|---|---|---|---|---|
| Gossip, 0.7 copies a peer pushed (`192f8b9`) | 10,000 | 606/725 | 2.85 | 75% |
| The same with 0.3, and with 0.15 | 10,000 | 636/777 and 663/801 | 2.54 and 2.53 | |
| Gossip that pushes only to near links | 10,000 | 652 to 672/819 to 860 | | |
| Trees under the hubs (`abc9edb`) | 3,000, with 600 seats | 601/690 | 2.36 to 2.8 | 77 to 88% |
| **Trees under 32 feeders** (`1ba8c54`) | 3,000, with 600 seats | 589/670 | 2.06 | 55% |
| | 10,000 | 621/709 | 2.22 | 48% |

A hub cannot both collect votes and feed a tree, so feeders are a role of their own. Each gets two copies of a parcel, from different hubs.
Hubs also push each parcel to one member in 50 by gossip. That costs 0.12, and means that a parcel needs no feeder.

## What went wrong on the way

- **Waiting for the parent for a fixed time after hearing a name** gave nearly one duplicate for each parcel. Names outrun bodies by very different amounts. A peer now waits until a deadline that follows from the round's end and its own lag.
- **The lot for a feeder's children was taken modulo the number of members,** so it changed with every join.
- **The tree fell apart whenever the world went quiet.** A peer's last heartbeat said "busy", and its links took the longer pause for its death. This was an old bug that gossip had hidden. It cost 0.5 in upload for the first seconds of load.
- **Charging a parent for every parcel that came from elsewhere** looked right, and was unstable. With 5% loss, a quarter of the parcels are lost somewhere above a deep peer. Every untried link then seemed better, 10,000 peers had 15,600 parents, and the feeders lost
  two thirds of their children. A parent is now charged only for what it never pushes, late or not.
- **Feeders were first drawn with each council.** They are now the strong members with the lowest lots, so that trees outlast handovers. We did this to cure a collapse that had another cause, and kept it. The price is that liars can rejoin until they are feeders, which sends the world back to gossip.
- **Naming pushed parcels to a child one datagram later,** so that it could repair a loss at once, gained 5 ms at p99 and cost 0.17 in upload. It was dropped.
- A margin of less than a third of a round for changing parents made peers flap.

## Left

Trees do well until a stream nears a parent's half line. At 3,000 peers 6,000 events/s had a p99 of 813, and 8,000 had 3,094 with 95% accepted. A feeder then has one or two children, so the trees are deep, and the busiest
publisher's hubs give 86% of their lines. Splitting the stream into stripes, each with its own trees, is what we would try next.
