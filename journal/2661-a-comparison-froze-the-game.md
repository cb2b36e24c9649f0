# A comparison froze a page's game

**Found by** an independent model that tested the fixes of clients.

**How it showed.** A game of one topic had a tick of 6 ms every 100 ms. At each sealed snapshot its page stood still, for 4 to 18 s.

**The cause.** The [second copy](2012-a-game-that-had-drifted-was-never-told.md) replayed everything since the last comparison, and the player's game waited so that the two could be compared at the end.

**The fix.** The player's state is saved when the section comes, and the copy is compared with that. It takes one step for each of the game's own, and a few more in each update.

**The cost.** A desync is told later, once the copy has caught up, and the saved state is kept until then.

**The test** is `a_page_of_one_topic_plays_on_while_it_compares_a_long_stretch`.
In Chromium the slowest move then took 0.3 s instead of 16 s, in one run.
