# 880. One forged refusal stopped a newcomer

**How it showed.** Someone who saw a knock answered it with a refusal, ahead of the true answer. A newcomer stopped, and said that its contact was in another world. A member's dial failed, as often as that was repeated.

**Cause.** A refusal holds only the knock's nonce, since two worlds share no secret. Yet it ended the knock, so the true answer was ignored, and the driver believed it at once.

**Fix.** The knock goes on. A true answer takes the refusal back, and a newcomer gives a contact up only after 3 s of refusals with no answer.

**Tests.** `a_forged_refusal_does_not_end_a_dial` in [`net/tests/hostile.rs`](../crates/murmuration/src/net/tests/hostile.rs), and `a_newcomer_joins_although_each_of_its_knocks…` in [`nodes.rs`](../crates/murmuration/tests/nodes.rs), with real peers.

**Cost.** A newcomer with the wrong file is told so about 3 s later.

**What no design cures.** If the contact is down, or the forger also drops its answers, the newcomer still stops: `known_issue_forged_refusals_stop_a_newcomer…`. A machine that has a new key and is in another world has no secret that the newcomer could check,
so a forger can send all that it sends. The newcomer must stop for both, or wait for ever for both. It stops, since a stale ticket is far more common.
