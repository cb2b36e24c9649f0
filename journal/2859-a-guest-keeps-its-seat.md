# 2859. A guest that has recovered a world keeps its seat beside the named host

**Found by** an independent model that tested the fixes to bans, joins and recoveries, on real daemons, in three runs of three.

**How it showed.** Only the host voted, and the owner recovered at a guest. Once the host was back, the guest's crash stopped the world.

**Cause.** It came with [2525](2525-a-recovery-that-needs-a-named-voter.md). Nothing had that guest give its seat up until it left.

**Fix.** The guest publishes an ordinary leave once [the named voters alone would have a quorum](2413-a-next-council-that-cannot-vote.md). It keeps running, and joins again with no vote key, as a member does that changes its key.
No rule of the ledger changes, so this works in every version. A rule that takes the key away in place would spare the guest its pause. It was not built, since fixed councils count on a member's key.

**Cost.** On real daemons the guest refused calls for 10.5 s, and its stream had no gap. In a world with presence, it is seen to leave and join.

**Tests.** `a_guest_that_recovered…`, which was the expected failure, and the two `that_guest_…` in [`next_councils.rs`](../crates/core/tests/stories/next_councils.rs).
