# 995. A pause uses up the wait for held rounds

What [993](993-two-more-ways-around-a-held-round.md) left, never released. **Fixed for one pause, and open for many in a row.** All of this is simulated, and beyond the bound: nine seats all have old disks, and a lasting contact lies.

**How it showed.** The seats hold their friends' rounds, which their only witness denies. They are paused, and may be cut off from their friends when they wake.

| Pause | Cut | What came of it |
|---|---|---|
| 20 s | None, or 5 s | No second vote. They caught up |
| 31 s | None | They voted again in rounds that they had held, and caught up |
| 31 s | 5 s | They sealed those rounds anew, and went `live` |
| 20 s or 31 s | 15 s | The same |

All nine stopped as `diverged` once such a cut healed. In a run whose cut went on, one accepted an event at a position that was taken.

**Cause.** The 30 s of [990](990-three-ways-around-a-held-round.md) count from when a seat first holds a round, and ran on during a pause. 993 covers a seat that wakes and can deliver its rounds.
One that wakes and drops them has no time left to fetch them again. So this is what 990 leaves open, with a pause in place of most of the cut.

**Fix.** Of the time between two ticks, no more than 15 rounds count toward the 30 s. So the wait still ends, however slow the ticks are.

**Test.** `seats_that_drop_their_rounds_after_a_pause…` in [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs), which fails without the fix.

**Cost.** A world that needs such a seat can hold for up to 30 s after the seat wakes. With their friends gone, the nine sealed again 26.3 s after a pause of 31 s or of 10 minutes, and a further pause did not bring the wait back.

**Attacks.** After one pause of 31 s and a cut of up to 25 s, or one of 10 minutes and a cut of 15 s, the nine sealed nothing and caught up. With their friends gone, the wait ended in every story, of up to 60 pauses.

**What is left** is as in 990: a cut of 30 s leads to the same fork, since the wait must have an end.
So do many pauses in a row, since up to 1.5 s of each counts. After 20 pauses of 2 s with only 20 ms between them, all nine stopped as `diverged` with no cut, as they did before the fix, and with a cut one accepted an event at a position that was taken. With 100 ms between 25 such pauses, they caught up.
The test is `known_issue_seats_that_are_paused_again_and_again…`.

[4003](4003-no-vote-against-a-proof.md) takes up what this leaves open.
