# The log outran the last snapshot

**Who found it.** An independent model that followed up suspected faults.

**How it showed.** A lone host whose snapshots could not be written, or whose state was larger than its retention, took 2,400 moves with no word. After a restart it had 500, and waited for good.

**The cause.** The session dropped every error of a snapshot, and the log dropped events at twice its retention whether or not a snapshot covered them.

**The fix.** A session leaves the file `has-game`, and that folder's log keeps all that follows the newest snapshot. It is a file because the log is trimmed at a start, before any session opens. A failed write is the news `unsaved`, and a state that is too large ends the session. The first version ended the session at a failed write too, which is needless once the log is kept. The cost is that such a log has no bound while nobody takes a snapshot.

**Tests.** `a_snapshot_that_cannot_be_stored_is_reported_and_the_log_keeps_the_game`.
