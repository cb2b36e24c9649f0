# 862. A guest of a fork skipped into the true history without a word

**Fixed where the checkpoint shows it.** All of this is simulated.

**How it showed.** A guest had followed a founder that [went back to a snapshot](510-an-old-council-goes-on-beside-its-friends.md). It was then given a checkpoint of the true world, whose logs no longer had the rounds that it asked for.
It went `live` there, and nothing said that the events which it had delivered were of another history. It did so even if the checkpoint's position was lower than its own.

**Cause.** A skip checked the checkpoint's world and its recoveries, and not that the peer's own head leads to it.

**Fix.** A peer stops as `diverged` if a checkpoint that it believes has a lower position than its own, or does not list the last checkpoint that it has passed, or lists another since. A list that is full may have dropped one, so only another counts there.
It also stops if the checkpoint says of a [small council](510-an-old-council-goes-on-beside-its-friends.md) which both know that it ended at another round than in the peer's own history, as far as that goes.

**Tests.** `a_guest_of_a_fork_does_not_skip_back…` and the two `nor_to…` in [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs). All fail without the fix.

**Cost.** A false root can now stop a member that is past retention, where it could mislead it.

**What is left.** A fork that has passed no checkpoint, has no more events than the true world, and is too short for a small council that the world remembers to have ended in either history (`known_issue_a_guest_of_a_short_fork…`). A ledger has no hash of the rounds between checkpoints, and the peer skips just because no log has them.
Its reader gets a `lost` gap if the true world has had more events. To tell, the world would have to keep a hash of every term for as long as a member may stay away.

[4003](4003-no-vote-against-a-proof.md) takes up what this leaves open.
