# A game that had drifted was never told

**Who found it.** An independent model that tested the game layer.

**How it showed.** A wrong build replayed 54,000 moves, was ready with ten times the coins, and heard of no desync.

**The cause.** A snapshot's position follows from the size of the last one, and snapshots at different positions are never compared.

**The fix.** A session that has passed a sealed position with no snapshot there has drifted. A member then stores an empty snapshot there, so that its peer finds the desync, keeps it through a restart and drops what followed. That one is never served, since only sealed hashes are. Positions that do not depend on the size were not needed, and old programs would not have agreed on them.

**Tests.** `a_game_that_has_drifted_is_told_even_if_it_takes_its_snapshots_elsewhere` and `a_page_that_has_drifted_is_told_even_if_it_takes_its_snapshots_elsewhere`. A page of one topic is still not told, since it cannot know beforehand where a snapshot falls: `known_issue_a_page_of_one_topic_that_has_drifted_is_not_told`.
