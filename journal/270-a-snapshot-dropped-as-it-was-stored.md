# 270. A snapshot was dropped as it was stored

**How it showed.** A real daemon that had been overruled held four snapshots of given-up events. Its game went back and stored an earlier one, got 200, and was then given none.

**The cause.** The store made room by dropping its oldest, which was the new one. We had put this symptom down to [another fault](248-receipts-for-given-up-events.md) alone.

**The fix.** The snapshot that is being stored always stays, and those that were given up go before any that stand.

**The test.** `a_snapshot_that_stands_is_kept…` in [`games/snapshots.rs`](../crates/murmuration/tests/games/snapshots.rs).

**The cost.** None.
