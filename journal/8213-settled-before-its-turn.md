# 8213. An outcome names a position before its move

**Found by** two independent models, one of which checked a record of calls.

**How it showed.** A program died while it handled an outcome from position 31. Its next session reported that at position 1.

**Cause and fix.** Unheard outcomes were reported wherever the replay stood. One now waits until the game has reached its turn. If a recovery has discarded that turn, it comes once the game is ready.

**Test.** `an_outcome_that_comes_again_waits_for_its_turn_or_else_until_the_game_is_ready`.
