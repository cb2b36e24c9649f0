# 8208. A sealed bid that is put off is lost

**Found by** an independent model that tested the game layer.

**How it showed.** A player with heavy moves under way bid with most of 30 s left. Its `committed` rule was put off, repeating the call did nothing, and the auction closed with no bid.

**Cause.** The world leaves room for another try, but a session sent each commitment once.

**Fix.** A session that sees its commitment put off sends it again after a pause. That doubles from 250 ms, and is at most half of the time that is left. It also waits until the key's rest is over, and the player's moves wait with it, since one of those could begin the next rest. Only the sender changes, so the try that was put off is still told as a refused move.

**Test.** `a_bid_whose_deposit_is_put_off_is_sent_again_and_counts_once`.
