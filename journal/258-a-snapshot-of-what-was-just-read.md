# 258. A snapshot of what the stream had just given was refused

**How it showed.** Soon after a start, `put_snapshot` said `not_delivered` of the event that the game had just read. A real game met it twice in 91 restarts.

**The cause.** Readers were served whatever was synced, a moment before the driver heard of it. The status also lagged behind a `lost` gap until the next round.

**The fix.** A reader gets nothing past what the peer has announced, and a `lost` gap moves the status's position.

**The test.** `a_snapshot_of_what_the_stream_has_given_is_taken` in [`games/snapshots.rs`](../crates/murmuration/tests/games/snapshots.rs), and the test in [`durable.rs`](../crates/core/src/io/durable.rs). The lag behind a gap was found by reading, and no story showed it.

**The cost.** Until the next round, such a status has the new position with the old round.
