# 335. A seat whose certificate had run out could not restart

**How it showed.** Two of three real peers lost power between the expiry of their certificates and their last round. They exited at each start, and the third held.

**The cause.** A barred member must vote until it is off the council, but a start refused it.

**The fix.** It may start while the others may need it. It then goes as a leaver does.

**The test.** `seats_whose_certificates_have_run_out_can_restart_and_vote_until_they_are_off_the_council` in [`stories/owner.rs`](../crates/core/tests/stories/owner.rs).

**The cost.** Such a start no longer fails at once.
