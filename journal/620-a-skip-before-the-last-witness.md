# 620. A newcomer skipped held rounds before its last witness had answered

A bug of the fix of [600](600-a-skip-past-held-rounds.md). **Fixed.**

**How it showed.** In simulation, of three lasting contacts one named only the founding's mark, and another's answers came 6 s late. A newcomer reported an event as `lost` that it held, and that two honest witnesses would have confirmed.

**Cause.** It gave its held rounds up once a majority had *answered*, or after 20 s. The honest answer and the lie were such a majority, although the late witness could still make one that agreed.

**Fix.** It makes no skip that loses events until so many witnesses have said that they cannot confirm those rounds that the rest are no majority. No timeout ends that, and a witness that is behind or names another history has not said so.
With fewer than half lying, one of those who have is honest.

**Test.** `one_lying_and_one_late_witness_of_three_cost_no_event` in [`held_rounds.rs`](../crates/core/tests/stories/held_rounds.rs).

**Cost.** If the witnesses that answer are divided, the newcomer waits for the silent one, or for a ticket.
