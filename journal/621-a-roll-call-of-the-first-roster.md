# 621. A roll call that waited for witnesses asked only the first roster

A bug of the fix of [602](602-a-roll-call-without-the-held-rounds.md). **Fixed.**

**How it showed.** In simulation the owner called the roll at a new peer that still held its replay. The roll named position 1, although a running member had an accepted event at 2. A recovery would have given that event up.

**Cause.** The call chose whom to ask when it began, and the ledger then had only the founder. Any replay during a call could do the same.

**Fix.** A call begins again if a replay has brought members that it has not asked. At a peer whose replay is unconfirmed, any claim to be ahead also keeps it open for the usual 5 s, since all the members that it knows may be gone.

**Test.** `a_roll_call_that_waited_for_witnesses_asks_the_members_that_the_replay_brought` in [`held_rounds.rs`](../crates/core/tests/stories/held_rounds.rs).

**Cost.** Such a call takes about 2 s longer.
