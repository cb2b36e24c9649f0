# 337. Friends who quit during a cut stranded the last one, and reported success

**How it showed.** All but one of three real peers quit while that one's line was down. They exited with 0, and it held.

**The cause.** The leavers sealed their last rounds by themselves, and took the stall that followed to mean that nobody was left. A leaver that gave up said the same as one that had left.

**The fix.** They [stay until the last one has those rounds](336-the-last-proofs.md). A leaver that gives up while it has a seat, or the only copy, keeps its vote key and answers `StillNeeded`. The daemon says that the world may need it back, and exits with 1 if its leave was sealed.

It first exited with 1 in either case. The check of the promises then found that stopping a seat whose world already held counted as a failure, which it is not: nothing has changed.
The daemon's `a_seat_whose_world_holds_stops_cleanly` shows that. The exit with 1 has no test with real processes.

**The test.** `a_seat_that_cannot_hand_over_says_that_the_world_needs_it_back` in [`games/catching_up.rs`](../crates/murmuration/tests/games/catching_up.rs), on real peers. The stories of handovers have the cut.

**The cost.** `leave` has a new error, whose code is `holding`. A seat that quits a world that holds now gets it.

**What is left.** A leaver whose own line dies after its leave was sealed also exits with 1, although the rest may have gone on. It sees just what it would see if their lines had died, so it cannot know, and it errs toward
asking to be started again. `known_issue_a_leaver_that_is_cut_off_halfway_does_not_know_that_the_rest_went_on` shows that.
The audit's `lost_leaves` met the other side with real peers: after the leave was sealed, the world did stall for want of other seats, and the leaver exited with 1.
