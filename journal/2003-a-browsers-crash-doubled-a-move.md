# A browser's crash doubled a move

**Who found it.** An independent model that tested the packages in real browsers.

**How it showed.** A move that was made during the replay, and confirmed, was made again after the browser was killed.

**The cause.** The move was stored with no number, and the write that gave it one had not reached the disk.

**The fix.** [A move has its identity from when it is made](2000-a-moves-identity.md). Any old copy of the storage is now safe.

**Tests.** `no_copy_of_an_outbox_doubles_or_reorders_a_move_or_reports_a_false_outcome`.
