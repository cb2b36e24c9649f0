# 340. Roots that were given straight after the start were dropped

**How it showed.** A real peer on a runtime with one thread was given a working contact 20 times, and never used it.

**The cause.** The task that passes roots on took whatever it first read for what the core already had.

**The fix.** It is told what the core was started with.

**The test.** `roots_that_are_given_straight_after_the_start_are_taken` in [`games/catching_up.rs`](../crates/murmuration/tests/games/catching_up.rs), on real peers.

**The cost.** None.
