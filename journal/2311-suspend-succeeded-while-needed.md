# `suspend` succeeded while a friend needed the seat

**Found by** an independent model that tested small worlds, on real daemons.

**How it showed.** Two friends suspended in turn, and the first resumed. The second suspended again, got 204 at once and slept, and the first held.

**Cause.** Resting was latched, also for the last one out, which keeps its seat.

**Fix.** Each round works out again whether a peer that is still on the roster is needed, by its duties or by any linked peer that is not leaving. The first fix counted only members, and a second independent model found the seconds in which a friend rejoins. So the only voter is also refused while a follower plays.

**Test.** `the_last_one_to_suspend_rests_only_while_nobody_who_plays_needs_its_seat` and `the_only_voter_does_not_rest_while_a_follower_plays_on`.
