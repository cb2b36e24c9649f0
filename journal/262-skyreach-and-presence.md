# 262. Skyreach panicked in a world with presence

**How it showed.** "Events must be applied without holes", at the first move.

**The cause.** The game passed over joins and leaves, which take positions.

**The fix.** They move the position, and can end a day or bring a snapshot.

**The test.** `a_game_runs_in_a_world_with_presence` in `examples/skyreach/tests/desync.rs`, at commit 01a52e50.

**The cost.** None.
