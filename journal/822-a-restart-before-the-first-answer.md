# 822. A restarted newcomer forgot its ticket, or went back to an older one

Two holes in the fix of [733](733-a-restart-before-the-join.md). **Fixed.**

**How it showed.** On real daemons a friend joined with a guest's ticket, and was killed before anybody had answered. It was started again with `--data` alone. It then called only the host, who had left, and stayed `joining`.

**Cause.** `way-in` was read only if there was a log. And it was written only if there was none, so a fresh ticket at a second start was forgotten at the third.

**Fix.** Until the log shows that the peer has been a member, every start with contacts writes the file, and every start with none reads it. With no log, it did so only if there was no `way-back`, until [910](910-roots-of-another-world-or-an-older-time.md).

**A first version** also used the file after a repair, and in a world of another founding, where it named a given-up checkpoint or the wrong friends. Two older tests showed that. A repair now removes it.

**Test.** `nor_does_one_that_was_stopped_before_anybody_had_answered…` in [`tickets.rs`](../crates/murmuration/tests/tickets.rs), on real peers.

**Cost.** One sync at each such start. Roots that are given to a running peer still last only until it stops.
