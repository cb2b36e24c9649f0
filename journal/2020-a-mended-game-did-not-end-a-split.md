# A mended game did not end a split

**Who found it.** An independent model that tested the game layer.

**How it showed.** The wrong one of two games was started again with the right rules, and both waited for good.

**The cause.** The peer reported the old split at once, so the session never read an event.

**The fix.** A session that starts in a split first replays through that position and stores its snapshot, and only then asks.

**Tests.** `mending_the_wrong_game_ends_a_split`.
