# 342. Seats that have all moved never meet

**How it showed.** Two real guests came back at new addresses while the host was off. Both held, and the status offered only the owner's recovery, which is the dangerous way out.

**The cause.** Neither knows an address at which anybody listens.

**It is open, and no fix is possible** without a meeting point: no datagram of either can reach the other. The status now says to get a fresh ticket if the missing seats have moved, and the test checks that this works.

**The test.** `known_issue_seats_that_have_all_moved_meet` in [`stories/returning.rs`](../crates/core/tests/stories/returning.rs).

**The cost.** None.
