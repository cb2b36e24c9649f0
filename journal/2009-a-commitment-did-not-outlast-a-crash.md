# A commitment did not outlast a crash

**Who found it.** A model that listed the known faults.

**How it showed.** A crash just after `commit` lost the bid, and repeating the call could make a second commitment. A page never tried a refused commitment or key again.

**The cause.** Commitments went past the outbox, and members and pages each published them in their own way.

**The fix.** A commitment is stored in the outbox, and sent until the tally has it or its time is over. A second call does nothing. `commit_reveal` with no session can still publish a second commitment, which is ignored.

**Tests.** `a_commitment_outlasts_its_session_and_is_made_only_once`.
