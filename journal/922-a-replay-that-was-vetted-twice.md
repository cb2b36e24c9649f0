# 922. A seat that had lost its log was vetted twice

A fault of [861](861-members-that-asked-no-witness.md), never released. **Fixed.** All of this is simulated.

**How it showed.** A seat lost its log while the world held. The lasting contact confirmed its replay, and then went for good. The other seats came back 40 s later, and this one went on holding.

**Cause.** Its head had stood still for 30 s, so it began a recheck. It had not been a member with this log, so that became a newcomer's vetting, which waits without limit.

**Fix.** Only a peer that has been a member with its log rechecks.

**Test.** `a_seat_that_has_lost_its_log_is_not_vetted_again_after_a_long_stall` in [`rechecks.rs`](../crates/core/tests/stories/rechecks.rs). It fails without the fix.

**Cost.** A newcomer that is cut off between its vetting and its join goes on with proofs alone, as it did before 861.
