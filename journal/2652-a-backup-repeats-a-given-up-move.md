# A restored outbox makes a given-up move again

**Found by** an independent model that tested the game layer, as a suspicion.

**How it shows.** An outbox is backed up while a move waits in it. The move is settled, the owner's recovery gives it up, and the backup is restored. The move is then sent again, although a settled move that was given up is otherwise not.

**No cure.** Neither the backup nor the history that stands has any trace of the first turn. So the move looks exactly like one that was never sent, which must have its turn. It has one turn in the history that stands, and its outcome is true.

**The test** is `known_issue_a_restored_outbox_makes_a_move_again_that_a_recovery_gave_up`, which is simulated.
