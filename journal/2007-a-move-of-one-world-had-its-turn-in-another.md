# A move of one world had its turn in another

**Who found it.** An independent model that followed up suspected faults.

**How it showed.** A folder was used for a second world, which took a move that was left over from the first.

**The cause.** The outbox did not name its world.

**The fix.** It has the world's ID and founding, and what it holds of another is set aside.

**Tests.** `a_move_of_one_world_has_no_turn_in_another`.
