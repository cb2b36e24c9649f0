# 1082. Owners for the peer's state

**The problem.** `Peer` had 44 fields and 234 methods in 24 files, and one of the fields held 27 unrelated times. Any line could change anything, so no file could be read alone.

**Decision.** `Peer` has 17 fields, and routes. Twelve parts keep their state in private fields, and each is lent a `Context` and the `Replica` for one call. Parts are modules in the core's layers, so the existing test forbids a part to name the router, a part beside it or one above it. A part that finds a fork, or has a change to publish, returns that, and only the router stops the peer.

| Other design | Why not |
|---|---|
| Keep `impl Peer` in every file, and group the fields into structs | The fields stay visible to all of `peer`, so nothing is enforced |
| Wrap every mechanism in a new part | `Catchup`, `Server` and `Membership` were owners already. A wrapper for `Catchup` alone needed about twenty methods that only forward. They got the peer's logic in child modules instead |
| Parts exchange messages through queues | All parts draw from one random stream and write to one queue of outputs. Deferring a call changes every run, so the move could not have been checked |
| The window private to `Replica` too | Gossip, the vote and the publisher all fill open rounds. They borrow the window, and only `Replica` moves the head or the clock |

**What is still shared.** `Context` has the network, the log, the notary, the rate limits, the measured waits and the alarm, and any part may use those. Some parts call a lower one directly: `Voting` and `Publishing` hand parcels to `Spread`. The status and the fate of a key read many parts, so they stay in the router.

**Checked.** All 69 compared runs and 312 stories gave the same digests before and after. The core grew by about 1,550 lines: signatures, imports and accessors. A simulation of 100 peers took 9.5, 9.8, 10.3 and 10.6 s of processor time before, and 9.0, 10.3, 10.4 and 12.7 s after, run alternately on a shared machine. That is too noisy to show a difference of a few percent.

**The lab.** Nine of its modules imported each other in circles, and so did files in three of its folders. Units, figures and whole runs got modules of their own, and the test of layers now covers the lab and the chain's crate.
