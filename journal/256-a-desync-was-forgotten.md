# 256. A desync was forgotten

**How it showed.** A game was told, and quit. After 16 more seals its real peer showed no desync, and gave it the wrong state at its next start.

**The cause.** The peer compared only with the ledger's list of the last 16 sealed hashes.

**The fix.** A note in the log keeps the sealed hash that last began or ended a desync.

Our first cure noted only the start. A desync that had been mended then came back 16 seals later, if the wrong snapshot was still held. A peer that skips past a seal still never compares with it.

**The test.** `a_desync_lasts…` and `a_desync_that_was_mended…` in [`stories/desyncs.rs`](../crates/core/tests/stories/desyncs.rs), and `a_snapshot_that_was_found_wrong…` in [`games/snapshots.rs`](../crates/murmuration/tests/games/snapshots.rs).

**The cost.** A new kind of note in the log.
