# 8414. A move named `left` also ran when its player quit

**Found by** an independent model that wrote rules as games are really written.

**Fix.** A move may not be named `start`, `joined`, `left`, `migrate` or `constructor`, and the error has the method's line. Treating it as only a move would silently change a game that meant both.

**Test.** `a_move_cannot_have_the_name_of_a_rule_that_runs_by_itself`.
