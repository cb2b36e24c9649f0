# 602. A roll call ended without the rounds that waited for witnesses

A bug of the fix of [550](550-a-founder-that-turns-liar.md). **Fixed.**

**How it showed.** In simulation a world had lost its quorum, and the owner called the roll at a new peer, whose lasting contact went away for 11 s. The roll named position 0, although a survivor had served an accepted event with its proof.
A recovery from that roll would have given up the whole history.

**Cause.** A roll call waits for a longer history until none of it has been delivered for 5 s. Rounds that were held did not count.

**Fix.** A roll call does not end while the peer holds rounds.

**Test.** `a_roll_call_does_not_end…` in [`held_rounds.rs`](../crates/core/tests/stories/held_rounds.rs).

**Cost.** At a newcomer that waits for its lasting contacts, the roll call waits too, until they are back or the peer is given a ticket.
