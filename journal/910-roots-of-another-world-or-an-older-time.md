# 910. A restart with no log took the wrong roots

Two holes in the fix of [822](822-a-restart-before-the-first-answer.md). **Fixed.**

| The peer | What it did at a start with no contacts |
|---|---|
| Had been given a ticket of another world or founding, and nobody had answered | It took that ticket's checkpoint, and its issuer for a witness. With no lasting contacts it stayed `joining`, where it should have asked for a way in |
| Had lost its log, had been given a fresh ticket, and was stopped before anybody had answered | It went back to the members in `way-back`, and forgot the ticket |

**Cause.** `way-in` said neither which world it was for, nor whether it was older than `way-back`.

**Fix.** It ends with the world's name, and with what `way-back` then said. It counts only in that world. With no log, it counts only while `way-back` says the same. A host goes by it too, if its world file names the founding.

**Tests.** `a_first_run_in_the_wrong_world…` in [`founding.rs`](../crates/murmuration/tests/games/founding.rs), and those in [`way_back.rs`](../crates/murmuration/src/disk/way_back.rs).
One of those pins the second ticket of 822. The test on real peers passed without that half of the fix.

**A wrong guess.** That the other world's checkpoint would keep the peer out of a world with lasting contacts. It got in through those.

**Cost.** A few hundred bytes. An earlier version ignores them. A file that it wrote is read as it read it: only if there is a log.
