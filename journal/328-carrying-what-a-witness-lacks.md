# 328. An old ticket failed if the witnesses were reached only through others

**How it showed.** A simulated newcomer whose ticket's checkpoint was gone stayed out, while one with no ticket got in.

**The cause.** A majority must say that it lacks that checkpoint, and only the names of checkpoints were carried.

**The fix.** A carried question can name an object, and the witness then signs its answer only if its log lacks that. We first let a newcomer do without that word, and the search of the rule failed.

**The test.** `an_old_ticket_works_although_the_lasting_contacts_are_reached_only_through_others` in [`stories/returning.rs`](../crates/core/tests/stories/returning.rs).

**The cost.** One more field in a carried question.
