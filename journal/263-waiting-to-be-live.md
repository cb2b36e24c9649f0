# 263. The wait to be live never ended at a diverged peer

**How it showed.** A game stayed behind its loading screen, and so never opened the stream that would have told it to repair.

**The cause.** The driver answered only when the peer was live or had stopped.

**The fix.** It answers `GivenUp` at a peer that was overruled, and `Diverged` at one that has seen conflicting proofs.

**The test.** `the_wait_to_be_live_ends…` in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs). The second answer has no test, since real peers cannot be made to sign two proofs.

**The cost.** A new variant of `Stopped`.
