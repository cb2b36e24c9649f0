# A recovery did not wait for a survivor's history

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** The owner's folder was older than the survivor's log. `world recover --yes` kept 1 of 140 accepted events.

**Cause.** The roll call gave up after 5 s with no replayed round, but a skip brings none until the rule of trust has waited for 20 s. Nothing refused a roll in which a survivor was ahead.

**Fix.** A roll call waits 35 s for a skip, and then until the peer holds again. A recovery is refused while a survivor is ahead, as in [2300](2300-a-recovery-from-an-old-roll.md). The roll also goes to the peer's contacts and to whoever claims a later round, since an old roster may lack every present member.

**Test.** `roll_calls::a_roll_call_waits_for_a_skip_to_the_survivors_history` and `a_history_that_cannot_be_fetched_is_given_up_only_if_its_holder_is_named`.
