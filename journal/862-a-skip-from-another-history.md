# 862. A guest of a fork skipped into the true history without a word

**Fixed where the checkpoint shows it.** All of this is simulated.

**How it showed.** A guest had followed a founder that [went back to a snapshot](510-an-old-council-goes-on-beside-its-friends.md). It was then given a checkpoint of the true world, whose logs no longer had the rounds that it asked for.
It went `live` there, and nothing said that the events which it had delivered were of another history. It did so even if the checkpoint's position was lower than its own.

**Cause.** A skip checked the checkpoint's world and its recoveries, and not that the peer's own head leads to it.

**Fix.** A peer stops as `diverged` if a checkpoint that it believes has a lower position than its own, or does not list the last checkpoint that it has passed, or lists another since. A list that is full may have dropped one, so only another counts there.

**Tests.** `a_guest_of_a_fork_does_not_skip_back…` and `nor_to_a_history_with_another_checkpoint…` in [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs). Both fail without the fix.

**Cost.** A false root can now stop a member that is past retention, where it could mislead it.

**What is left.** A fork that has passed no checkpoint, and has no more events than the true world (`known_issue_a_guest_of_a_short_fork…`). A ledger has no hash of the rounds between checkpoints, and the peer skips just because no log has them.
Its reader gets a `lost` gap if the true world has had more events. To tell, the world would have to keep a hash of every term for as long as a member may stay away.
