# 336. A host that handed over took the last proofs with it

**How it showed.** A lone host quit just after its first friend was live, with a few datagrams lost. The friend held for good at 4 of 90 simulated moments of quitting, and in 3 of 26 real runs.

**The cause.** Rounds are sealed side by side, so the friend sealed the first round without the host while it lacked one of the host's. The host saw itself off the roster, and went.

**The fix.** In a world of up to 48, a seat stays until more than f voters that stay say that they have its last round. To forbid the new council to vote ahead also worked, but changes a rule that the fence rests on.

**The test.** `a_lone_host_that_quits_stays_until_its_successor_has_its_last_rounds` in [`stories/leaving.rs`](../crates/core/tests/stories/leaving.rs).

**The cost.** If the successor dies just then, the leaver waits for 10 s.
