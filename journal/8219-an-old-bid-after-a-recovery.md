# 8219. After a recovery, an old bid replaces a new one

**Found by** an independent model that tested the operator's tools.

**How it showed.** A recovery discarded an auction whose bids had been revealed, and a timer opened it again with the same ID. A new bid was answered as stored, and the old, public one counted.

**Cause and fix.** The outbox kept each commitment's event under its showdown's ID. It now drops the event once that has counted, so the player can commit anew if the showdown awaits one again. To drop commitments when a game goes back would miss a peer that is repaired and restarted.

**Test.** `a_bid_that_has_counted_is_not_made_again_in_a_showdown_that_a_recovery_opens_anew`.
