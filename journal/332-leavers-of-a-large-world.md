# 332. In a world of over 48, polite leavers handed the council to the dead

**How it showed.** Of 49 simulated members, 10 crashed, and 29 quit 2 s later. The other 10 held for good. Real peers did the same.

**The cause.** Such a leaver did not look at who stays. Its leave was sealed at once, and the dead were evicted some 12 s later.

**The fix.** It listens for 12 rounds, and judges by the voters next to it on the rings. If some are silent and under two thirds of those that stay can vote, it has the silent evicted first.
They may be running behind dead links, so it waits for 125 rounds at most. The simulator now gives a leaver as long as the library does, where it had ended every leave after 10 s.

**The test.** `leavers_of_a_larger_world_do_not_hand_over_to_the_dead`, `the_last_two_players_of_a_larger_world_outlive_two_crashes` in [`stories/leaving.rs`](../crates/core/tests/stories/leaving.rs).

**The cost.** Each voter's leave there takes 12 rounds more. It judges by a sample, so it can err. Expiry and revocation dismiss with no such check.
