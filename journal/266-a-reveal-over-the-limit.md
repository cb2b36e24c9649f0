# 266. A cheater could reveal more than the limit

**How it showed.** A commitment that was written by hand gave every game 1,022 bytes, where the limit is 1,000.

**The cause.** Only the padded ciphertext was bounded.

**The fix.** Such a value counts as withheld.

**The test.** `a_cheater_cannot_reveal…` in [`games/showdowns.rs`](../crates/murmuration/tests/games/showdowns.rs).

**The cost.** The rules of a tally change, so all peers of a world need this together.
