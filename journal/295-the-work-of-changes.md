# 295. The work of one member's changes

**How it showed.** One member's accusations or false joins, within its rate limit, took each peer 17 to 48 ms a round, in place of about 1. That is real processor time, in a simulated world on a busy machine.

**The cause.** The ledger charged a change by its bytes alone.

**The fix.** Each publisher has a budget for a round, and changes beyond it do nothing. With one budget for all, strangers' applications could have used up an honest sponsor's, and kept out its leave or a revocation. So joins have their own, and wait behind the rest.

**Tests.** `one_members_changes_cost_little_more_than_its_events`, and `a_flood_of_applications_does_not_hold_up_a_members_own_changes`.

**The cost.** A sponsor lets in 16 newcomers a round, and the others apply again. It changes how sealed rounds are applied.

**It came back.** On another processor that test failed in CI: a round of accusations took 1,186 µs against 237 µs for one of events, just over the five times that it allows.
The budget bounds the changes that are applied, but each of the round's 14,000 was still decoded twice: once for the ledger, and once more only to be skipped while the events were unpacked.
Unpacking now steps over them, and the same round takes 901 µs against 235. What a round does is unchanged.
