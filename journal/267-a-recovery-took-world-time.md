# 267. A recovery added up to 64 rounds of world time

**How it showed.** With real daemons, world time jumped by 4.4 to 6.1 s, which is longer than a showdown's step.

**The cause.** The 33 to 64 rounds that a recovery declares empty counted as time.

**The fix.** They take none.

**The test.** `a_recovery_adds_no_more_world_time…` in [`stories/histories.rs`](../crates/core/tests/stories/histories.rs).

**The cost.** The times and checkpoint hashes of recovered worlds change.
