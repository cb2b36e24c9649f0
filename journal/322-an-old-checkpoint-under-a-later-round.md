# 322. One liar kept a replay from ever ending

**How it showed.** With one liar in ten, a seat that had to replay was still `catching_up` after 600 simulated seconds, and the world held for want of it.

**The cause.** The liar named an old checkpoint's hash under a far later round, and showed its true proofs. The step over a quiet stretch checked neither which rounds those were for, nor that they were precommits.
A proved checkpoint stops the replay, and only the liar claimed that round.

**The fix.** The proofs must seal the very rounds that follow the checkpoint. They do not show its position, so after one proved checkpoint has come to nothing, the peer replays.
At a hole, where it cannot, the lot chooses whose checkpoint is tried next.

**The test.** `one_liar_in_ten_cannot_keep_a_world_from_going_on_with_a_seat_that_must_replay`, `one_liar_in_ten_cannot_keep_a_restarted_member_out_for_minutes` in [`stories/returning.rs`](../crates/core/tests/stories/returning.rs).

**The cost.** A liar can still make a peer replay a quiet stretch that it could have stepped over.
