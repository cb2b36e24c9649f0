# 733. A newcomer that was restarted before it had joined had no witnesses

A bug of the fix of [622](622-a-timeout-that-turned-into-belief.md). **Fixed.**

**How it showed.** In simulation, in a world with no lasting contacts, a newcomer lost power just after it had applied. It was started again with no contacts, which a restart has never needed, and waited with `contacts_silent`.

**Cause.** Its witnesses were the contacts of its first start, and nothing had kept those. Before 622 a peer with no witnesses went on with proofs alone.

**Fix.** A start with no log keeps its contacts, checkpoint and mark in `DIR/way-in`. Until the log shows that the peer has been a member, a start that is given none uses those, or `way-back` if it had lost its log.
To go on with proofs alone would let a lying founder mislead whoever is restarted at the right moment.

**Test.** `a_friend_that_was_stopped_before_it_had_joined_needs_no_ticket_again` in [`tickets.rs`](../crates/murmuration/tests/tickets.rs), on real peers.

**Cost.** One small file, and one sync at a first start. A program that drives the core itself must give the same roots again.
