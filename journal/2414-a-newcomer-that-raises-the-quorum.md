# 2414. A newcomer with no seat raised the quorum

**How it showed.** An independent model that tested the core in small worlds found it, on real daemons. Four of nine crashed, a tenth joined, and the same nine seats then needed six votes.

**Cause.** A council bears the liars among all voters, and seats only the ready ones, so f rose before n did.

**Fix.** From ledger version 2, a council in which everyone sits keeps the last one's f at most, unless it gains a seat or the settings have changed. Its seats are a subset of the last one's, so that is safe.
Letting the old council sit on whenever unready voters would raise f was not built, since a growing world nearly always has some, and would seat nobody.

**Test.** `a_newcomer_with_no_seat_does_not_raise_the_quorum` in [`next_councils.rs`](../crates/core/tests/stories/next_councils.rs).

**Cost.** None.
