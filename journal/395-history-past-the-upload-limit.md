# 395. History was served past the upload limit

**How it showed.** A real peer with a limit of 0 sent 1,140 kB/s while a newcomer fetched a snapshot. The guide says that it keeps its limit on average.

**Cause.** The limit governed relaying alone. History and snapshots went at half of the line.

**Fix.** The server paces itself by the limit too. It still serves 20 kB/s when asked, since it may have the only copy of what the world needs.

**Cost.** Catching up from peers that all have limits is slower. A limited peer still probes its line, which comes on top for a few seconds.

**Test.** The story `a_peer_serves_history_within_its_upload_limit_and_even_at_a_limit_of_nothing`.
