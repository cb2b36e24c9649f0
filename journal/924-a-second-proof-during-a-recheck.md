# 924. A second proof stopped a seat that was rechecking

A hole between [860](860-rounds-that-were-sealed-anew.md) and [861](861-members-that-asked-no-witness.md), never released. **Fixed.** All of this is simulated.

**How it showed.** One seat of three was rebooted, and later cut off while the world grew. The other two sealed its first rounds again, and showed it those proofs when the cut healed. It stopped as `diverged`, with three honest lasting contacts in reach.

**Cause.** A second proof counts if its council still sits. The seat judged that by its own head, which it was just then asking its witnesses about.

**Fix.** While it rechecks, a second proof counts only if it has a vote of its own that it has forgotten.

**Test.** `two_past_seats_do_not_stop_a_third_with_a_second_proof_while_it_rechecks` in [`old_councils.rs`](../crates/core/tests/stories/old_councils.rs). It fails without the fix.

**Cost.** None. It delivers nothing unconfirmed meanwhile, and callers show the proof again.
