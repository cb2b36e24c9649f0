# 255. A game that was known to be wrong got its hash sealed

**How it showed.** In simulation the two right games quit. The one that had been told of its desync stored another snapshot, which was sealed, and a right game was then told that it was wrong.

**The cause.** A seat reported its snapshots during a desync too.

**The fix.** During a desync a seat only withdraws its report. What was sealed before the desync was known stays.

**The test.** `a_game_that_has_been_told…` in [`stories/desyncs.rs`](../crates/core/tests/stories/desyncs.rs).

**The cost.** None for a right game.
