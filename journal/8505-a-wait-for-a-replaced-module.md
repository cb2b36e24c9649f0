# 8505. A returning player waited for a module that had been replaced

**Found by** an independent model that tested the guards and disk faults.

**How it showed.** A friend was away for two patches, and came back to peers that had only the second module. Its game waited for the first for good, although a snapshot of the newest rules was agreed.

**Cause.** A game that lacks a module only asked for it again.

**Fix.** If reading ahead shows an activation of another module, and the first has not come in 10 s, the game loads an agreed snapshot from there on, as across a gap. A first thought was to skip as soon as the game is stuck. That takes only 2 s, so a slow line would lose the news of every patch. A session that was opened after a cursor never skips.

**Test.** `a_game_does_not_wait_for_a_module_that_a_later_one_has_replaced`.
