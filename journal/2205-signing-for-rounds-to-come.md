# After a recovery a live client could not publish

**Found by** an independent model that tested clients, gateways and topics.

**How it showed.** Its calls ended as unknown for as long as the given-up rounds had lasted.

**The cause.** The round for which the outbox signed only rose.

**The fix.** It signs at its reader's present head. A signature is dropped once the client is live in a later history, or at a head that the signature does not cover.

**The test** is `open_and_returning_clients_match_a_new_one_or_are_told_after_any_recovery`, in `crates/client/tests/stories`.
