# 2859. A guest that has recovered a world keeps its seat beside the named host

**Found by** an independent model that tested the fixes to bans, joins and recoveries, on real daemons, in three runs of three.

**How it shows.** Only the host votes, and the owner recovers at a guest. Once the host is back, the guest's crash stops the world.

**Cause.** It came with [2525](2525-a-recovery-that-needs-a-named-voter.md). Nothing has that guest give its seat up until it leaves.

**Still open.** That fix stays, since such a world could not be recovered at all. The guest could leave and join again once a named voter sits.

**Test.** `known_issue_a_guest_that_recovered…` in [`next_councils.rs`](../crates/core/tests/stories/next_councils.rs).
