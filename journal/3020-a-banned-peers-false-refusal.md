# 3020. A banned peer refused a recovery for a false reason

**Found by** an independent model that tested the operator's tools, on real daemons, in 11 runs of 11. The second case is from reading, and was then shown in simulation.

**How it showed.** A voter was banned while it was away, and the other voters died. It heard of its ban from a follower. Its status said `holding` and advised a recovery, which it refused as "not holding".
In the second case it had been evicted before the ban. The recovery was then confirmed, at a peer that the roster lacked, as in [2856](2856-a-recovery-at-a-barred-peer.md).

**Cause.** That entry's check spared any peer that the others may need. But that is judged by the peer's own ledger, while a recovery may go on from a later one that is only proved. It also covers a peer that is off the roster, and keeps the only copy of its last rounds.
A banned peer that was spared had begun to leave, and a later check gave that the wrong name.

**Fix.** A barred peer is spared only if the ledger that is recovered lists it, and it is not leaving. The status asks the same function, and says that the recovery must be made at another peer.

**Limit.** Real daemons did not show the second case: the follower makes no link with a peer that was banned after its eviction, and the recovery is refused for that.
A peer that is suspended or quitting still refuses as "not holding".

**Test.** `nor_does_one_that_heard_of_its_ban_from_a_follower_and_its_status_says_so` in [`dates.rs`](../crates/core/tests/stories/dates.rs). The finder's script now gets the true reason from both.
