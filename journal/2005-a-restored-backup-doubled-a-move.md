# A restored backup doubled a move

**Who found it.** An independent model that tested the game layer.

**How it showed.** The payments 1, 50 and 2 became 1, 50, 2 and 50 after a folder was restored.

**The cause.** The backup had the move with no number, and each opening gave it a new one.

**The fix.** [A move has its identity from when it is made](2000-a-moves-identity.md). Such a move in a file of the first format gets a number that follows from the file alone. It is forgotten if the player has since gone past that, as an earlier program may have sent it.

**Tests.** `a_backup_of_a_move_that_was_made_before_the_session_was_ready_does_not_double_it`.
