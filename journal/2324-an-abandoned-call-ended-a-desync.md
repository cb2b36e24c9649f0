# A call for a snapshot that nobody waited for ended a desync

**Found by** an independent model that tested the packages and the API, on real daemons.

**How it showed.** A game's call timed out during the download. The game played on with its wrong state, and the status had no desync.

**Cause.** The download was stored as the game's own, whether or not its caller was there.

**Fix.** A download first becomes the store's unlisted copy. It becomes the game's only for a caller that is still waiting.

**Limit.** A game that dies while the daemon is sending it the bytes has ended its desync. It gets the sealed state when it next asks for a snapshot.

**Test.** `a_call_for_a_snapshot_that_is_given_up_does_not_end_a_desync`.
