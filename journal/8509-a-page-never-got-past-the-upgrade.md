# 8509. A page of any topic but the first never got past an upgrade

**Found by** an independent model that tested the operator's tools.

**How it showed.** Pages of two topics were open while a stored game moved to a module. One went on, and the other waited for a snapshot that nobody took.

**Cause.** An activation has an event in each topic, and members take their snapshot at the first. A page asked for one at or after its own topic's event. A page that could not reach a rescue's base did the same.

**Fix.** Both ask for the first snapshot past the base. If that turns out to be from before the activation, the game asks for a later one, as it did already.

**Test.** `a_game_that_lacks_the_stored_snapshot_goes_on…`.
