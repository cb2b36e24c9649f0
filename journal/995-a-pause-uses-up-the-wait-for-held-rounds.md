# 995. A pause uses up the wait for held rounds

What [993](993-two-more-ways-around-a-held-round.md) left. **Open.** All of this is simulated, and beyond the bound: nine seats all have old disks, and a lasting contact lies.

**How it showed.** The seats hold their friends' rounds, which their only witness denies. They are paused, and may be cut off from their friends when they wake.

| Pause | Cut | What came of it |
|---|---|---|
| 20 s | None, or 5 s | No second vote. They caught up |
| 31 s | None | They voted again in rounds that they had held, and caught up |
| 31 s | 5 s | They sealed those rounds anew, and went `live` |
| 20 s or 31 s | 15 s | The same |

All nine stopped as `diverged` once such a cut healed. In a run whose cut went on, one accepted an event at a position that was taken.

**Cause.** The 30 s of [990](990-three-ways-around-a-held-round.md) count from when a seat first holds a round, and run on during a pause. 993 covers a seat that wakes and can deliver its rounds.
One that wakes and drops them has no time left to fetch them again. So this is what 990 leaves open, with a pause in place of most of the cut.

**A cure, not built.** Leave out of the 30 s the time by which a tick is late. That would only narrow it: a cut of 30 s leads to the same fork, and the wait must have an end.

**Test.** `known_issue_seats_that_drop_their_rounds_after_a_pause…` in [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs). With a pause of 20 s, the seats of that story seal nothing.
