# 483. Strangers at a hole

**How it showed.** In simulation, a member came back to a log with a hole, while ten new keys a second claimed to have history. Two minutes later it had not stepped over the hole.

**The causes.** It asked where a hole ends only once every source had failed or refused, and only the 16 that seemed best. And a voter that had failed once was not asked again until then.

**The fix.** One trusted server's word that it lacks the next round is enough to ask, since such a step loses nothing. Up to 16 trusted servers are asked besides the best. One that has failed still gets [the piece that is needed first](481-strangers-that-stall-a-replay.md).
The first two alone did not cure it.

**Test.** `returning::strangers_cannot_keep_a_member_from_stepping_over_a_hole`.

**The cost.** A peer may step over empty rounds that a follower could have served.

**Still open.** The same strangers put off a skip that loses events for as long as they keep coming (`known_issue_strangers_that_claim_to_have_history_put_off_a_skip`). No cure was tried.
A time limit would lose events that a slow friend still has.
