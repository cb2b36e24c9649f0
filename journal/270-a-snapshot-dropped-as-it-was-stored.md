# 270. A snapshot was dropped as it was stored

**How it showed.** A real daemon that had been overruled held four snapshots of given-up events. Its game went back and stored an earlier one, got 200, and was then given none.

**The cause.** The store made room by dropping its oldest, which was the new one. We had put this symptom down to [another fault](248-receipts-for-given-up-events.md) alone.

**The fix.** The snapshot that is being stored always stays, and those that were given up go before any that stand.

A peer keeps four, and cannot know beforehand where a recovery will branch. So one that stands can have been pushed out before the peer hears. It then answers `GivenUp`, which tells the game to repair it, after which it
fetches the world's. It used to say that there was none, and a game that needed one asked again for ever.

**The test.** `a_snapshot_that_stands_is_kept…` in [`games/snapshots.rs`](../crates/murmuration/tests/games/snapshots.rs).

**The cost.** None.
