# A wrong snapshot that arrived late outlived its desync

**Found by** an independent model that followed up suspected faults, on real daemons.

**How it showed.** A game that had drifted was uploading a snapshot while it fetched the sealed one. The upload was stored afterwards, and the next start loaded it with no desync.

**Cause.** The fetch dropped only the files that were there, and an upload looked for a desync only at its end.

**Fix.** The peer counts the desyncs that a fetch has ended, and refuses an upload that began under an earlier count. A download whose caller has gone no longer ends a desync, since that game has not got the state.

**Limit.** The peer cannot recognise an upload of the wrong state that begins after it has answered the fetch. The manual tells games not to make one.

**Test.** `a_wrong_snapshot_that_arrives_after_its_desync_has_ended_is_refused`.
