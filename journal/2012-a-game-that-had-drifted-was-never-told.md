# A game that had drifted was never told

**Who found it.** An independent model that tested the game layer.

**How it showed.** A wrong build replayed 54,000 moves, was ready with ten times the coins, and heard of no desync.

**The cause.** A snapshot's position follows from the size of the last one, and snapshots at different positions are never compared.

**The fix.** A session that has passed a sealed position with no snapshot there has drifted. A member then stores an empty snapshot there, so that its peer finds the desync, keeps it through a restart and drops what followed. That one is never served, since only sealed hashes are. Positions that do not depend on the size were not needed, and old programs would not have agreed on them.

**Tests.** `a_game_that_has_drifted_is_told_even_if_it_takes_its_snapshots_elsewhere` and `a_page_that_has_drifted_is_told_even_if_it_takes_its_snapshots_elsewhere`.

## A page of one topic

Such a page compared nothing, since it learns where a snapshot fell only after it has played on.

| Option | Why it was not chosen |
|---|---|
| Hash the state after every event | Each move would cost as much as the whole state |
| Load the sealed section, replay the later events and compare with the present | A wrong rule that overwrites a field gives the same wrong state on both ways |
| **Keep a second copy behind** | Chosen. It plays up to the sealed section and must equal it, and then up to the present and must equal the player's own |

The first two were reasoned through and not built. The client fetches its section while it reads on, and leaves a gateway that gives none for a minute.

**A wrong guess.** The second copy first had the shell's number 2. A rule's `ctx.topic` follows from that number, so every page but those of the first topic would have had false desyncs.

**The cost.** A page runs each rule once more, and keeps one more state and up to 16 MiB of events. Its fetches average at most 10 kbit/s, so a large section is compared seldom.

**Tests.** `a_page_of_one_topic_that_has_drifted_is_told`, and in Chromium "a page of one topic is told of a desync if its rules or its state differ, and not otherwise".
