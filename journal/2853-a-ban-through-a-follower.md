# 2853. A ban through a follower stopped a world in which a voter had just crashed

**Found by** an independent model that tested the core, on 53 real daemons, in two runs of two.

**How it showed.** One of three voters crashed, and the owner banned a second through a follower. The ban returned at once, and the world held.

**Cause.** [The wait for a council that can vote](2413-a-next-council-that-cannot-vote.md) took a voter with no link for able. Among 50 followers, about one in six lacks a link to any given voter.

**Fix.** A peer links to every voter of a small council while it has a command to publish, and counts only those that it hears.

**Test.** `a_ban_through_a_follower…` in [`dates.rs`](../crates/core/tests/stories/dates.rs).

**Cost.** Such a command can wait for a handshake and a heartbeat.
