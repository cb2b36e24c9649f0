# 8302. An archive that returned in time leapt, and lost events

**Found by** an independent model that tested joining and the disk.

**How it showed.** An archive returned while its host still had all that it had missed. It leapt, and fetched a large snapshot for 15 s before it asked for any skipped round. The host dropped its oldest stretch meanwhile.

**Cause.** Every peer of a game could leap, and the backfill waited for the snapshot.

**Fix.** An archive that has been a member replays. Any archive, and any peer at which a reader waits, fetches what it has skipped at once, beside the snapshot.

**Test.** `an_archive_that_returns_replays_what_it_has_missed`.

**Cost.** A peer with more than the default retention is live only once it has replayed. A waiting reader shares the line with the game's snapshot. Neither was measured.
