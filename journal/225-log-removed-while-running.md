# 225. A peer whose log was removed went on accepting events

**How it showed.** By reading: with `log` deleted under a running peer, it synced to a file with no name, and gave receipts for events that no restart would have.

**Cause.** An open file can be written and synced after it is unlinked.

**Fix.** On Unix each sync checks that the file still has a name, and the peer stops if not.

**Tests.** `a_peer_whose_log_is_removed_while_it_runs_accepts_nothing_more`.

**Cost.** One `fstat` for each sync.
