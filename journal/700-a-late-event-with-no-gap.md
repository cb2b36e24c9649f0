# 700. A late event was dropped with no gap

**How it showed.** By reading, and then in a story. The requirements say that an event which arrives too late is dropped and reported as a gap. Three paths dropped one silently.

| The parcel | Cause | Fix |
|---|---|---|
| Came over 48 rounds late, or was of a round from before the last start | Only the rounds in memory could tell a late parcel from a copy of a sealed one | The peer reads that round from its log, one round in each round ([`late.rs`](../crates/core/src/gossip/spread/late.rs)) |
| Was of a publisher that had since been evicted, or came after 256 others | Nobody's key to check it by, and a bound | It takes the same path, and is checked by its sender's key |
| Came from its publisher after a hub's cutoff, or so late that it would divide the vote | It was turned away before it was in the pool | The round notes its name and its number of events, and reports them if it is sealed without them |

**Tests.** [`stories/late.rs`](../crates/core/tests/stories/late.rs).

**Cost.** A read of one block in each round at most, and more `late` gaps at hubs. One sender may have 500 parcels a second looked up, and 64 waiting.

## What no design can report

A gap must not be made up, so a parcel counts only if it can be told from a forgery. One that a third peer relays cannot, once its publisher has left the roster or its round has left the log:
that would take every roster and anchor for ever. Nor can a peer keep up with any number of late parcels, so those over the bounds above are dropped like lost packets.
If the round has left the log, a parcel from its own publisher is reported, though it may be a copy of a sealed one.

Reports are summed for up to ten rounds, and [any stop but a leave loses that sum](984-a-late-report-that-a-stop-loses.md). No late event was ever accepted, and no peer delivers it.
