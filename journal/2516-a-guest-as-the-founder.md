# 2516. A guest's folder made a world that could not seal

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** The migration succeeded, and the peer held for good.

**Cause.** It seated a peer that the world does not name as a voter.

**Fix.** That is refused before anything is written.

**Test.** `the_directory_of_a_peer_that_may_not_vote_is_refused` in [`migrations.rs`](../crates/cli/tests/daemon/migrations.rs).
