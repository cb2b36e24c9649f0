# 324. A checkpoint of a history that was given up kept a newcomer out

**How it showed.** A simulated newcomer with a ticket from before a recovery never got in, though its lasting contact was running. Nor did one that believed its witnesses just before a recovery (seed 4730298 of the fuzzer, at the time).

**The cause.** A witness counts only once it lacks the checkpoint that the peer believes. It is asked by round, and had another checkpoint there. Or the history that stands had yet to reach that round, and the peer asked only for later ones.

**The fix.** A checkpoint with another hash counts as lacking. And while the one that it believes cannot be fetched, the peer asks its witnesses from the start in a second inquiry, and takes their checkpoint if it is no later.
That loses no more events, so it needs no word on what they lack. To restart the one inquiry instead would drop a true belief whose only witness has died since.

**The test.** `the_lasting_contact_lets_in_a_newcomer_whose_ticket_is_of_a_history_that_was_given_up` in [`stories/returning.rs`](../crates/core/tests/stories/returning.rs). `an_old_invitation_works_although_a_recovery_gave_its_checkpoint_up` in [`stories/sources.rs`](../crates/core/tests/stories/sources.rs). `a_newcomer_asks_again_after_a_recovery_gave_up_the_checkpoint_that_it_believed` in [`stories/roots.rs`](../crates/core/tests/stories/roots.rs).

**The cost.** A few more questions. In the search of the rule, an honest chunk now carries the true checkpoint's version.
