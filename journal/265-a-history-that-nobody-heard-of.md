# 265. A reader from an unknown history waited for ever

**How it showed.** A peer recovered alone, lost its log and joined the old history again. Its game's stream gave neither events nor an error.

**The cause.** The stream waited for a recovery that would never come.

**The fix.** Once the peer has been live for 15 s of world time without hearing of that history, the stream ends with `unknown_history`. The figure is a guess.

Our first cure said at once that nothing stands. But it can be the peer that is on the wrong side and is about to hear, and it then told readers of the true history to undo everything.

**The test.** `a_reader_is_told_if…` and `a_reader_of_the_new_history_waits…` in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs), and the last test in [`daemon/owner.rs`](../crates/cli/tests/daemon/owner.rs).

**The cost.** A new error code.
