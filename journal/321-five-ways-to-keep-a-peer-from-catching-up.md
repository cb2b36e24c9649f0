# 321. Five ways to keep a peer from catching up

**How it showed.** Each attack below kept a simulated peer out, or used a carrier as an amplifier.

**The cause.** Each gave some word of a stranger more weight than it has.

**The fixes.**

| Attack | Fix |
|---|---|
| A carrier asks the witnesses, in a newcomer's name, for a checkpoint that nobody retains | The nonce is a keyed hash of the question, so only answers to the peer's own questions count |
| A liar claims to have the rounds and stays silent, beside one honest server that lacks them | After the most patient try has failed, one refusal is enough to ask the witnesses |
| A liar keeps serving a recovery that a later one gave up | Only a round that was applied counts as progress |
| Four keys keep a server's orders full | A full server drops an order of whoever has the most |
| Members have a carrier dial strangers, 2,000 at once | It dials ten a second |

**The test.** `a_carrier_cannot_steer_a_newcomer_to_a_checkpoint_that_nobody_retains`, `a_liar_that_claims_to_have_the_rounds_cannot_keep_a_member_from_skipping`, `rounds_that_were_given_up_cannot_keep_a_member_from_skipping`, `strangers_that_keep_ordering_history_cannot_keep_a_member_from_getting_its_own`, `a_carrier_dials_only_a_few_witnesses_for_those_who_ask` in [`stories/sources.rs`](../crates/core/tests/stories/sources.rs).

**The cost.** A member that was given a checkpoint may now skip to it on one server's refusal, if all others have been silent through four tries.
