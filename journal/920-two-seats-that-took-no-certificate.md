# 920. Two seats took no certificate after a long stall

A fault of [861](861-members-that-asked-no-witness.md), never released. **Fixed.** All of this is simulated.

**How it showed.** A world of two seats listed lasting contacts. A cut began one way while a round was open, and lasted 35 s. The world did not go on when it healed. That was so for 28 of 224 ways to begin the cut.

**Cause.** Each datagram began a recheck, and a peer that rechecks takes no certificate. The next tick ended it unasked, since nothing is sealed without that seat. So it had never begun, as far as the 30 s between rechecks went, and the next datagram began another.
A seat that needed a certificate from the other never got it.

**Fix.** A recheck begins only on the condition that keeps it going.

**Test.** `two_seats_go_on_after_a_long_cut` in [`rechecks.rs`](../crates/core/tests/stories/rechecks.rs). It fails without the fix. A clean cut does not show the bug.

**Cost.** None.
