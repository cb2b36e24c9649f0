# 1014. A search for panics that other peers can cause

**None was found in a release build.** The code that changed since `5cee468` was read for them, and for tables with no bound. The latter gave 1011 to 1013. All runs were simulated.

- [The hostile member](../crates/core/tests/hostile/main.rs) did no harm with the seeds 7000 to 7119. It makes up every kind of message, but is never a witness, and signs no `Mark`, `Testimony` or `Abdication` again. What follows those signatures was only read.
- A lone seat was started from 5,172 edits of a checkpoint, each of one number, and ran for 10 s with a follower and a newcomer. A lying contact can give a newcomer such a checkpoint.

**Left as it is.** Three of those edits overflow, which panics only where overflow checks are on, and a release build has none. A capacity near 2⁶⁴ is multiplied in `flood.rs`, and a world time near 2⁶⁴ is added to in `bootstrap.rs`.
The same capacity lifts the limit on the bytes of [rounds that are held back](../crates/core/src/sync/vetting.rs), which leaves that on their number. A peer that has taken such a checkpoint is [in a false world](../docs/security.md#what-is-not-defended) already.
