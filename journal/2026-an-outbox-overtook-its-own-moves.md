# An outbox overtook its own moves

**Who found it.** An independent model that tested the fixes of the game layer.

**How it showed.** In the first edition, moves that were made in several visits while the host was away ended as forgotten.

**The cause.** A new move was numbered past the last known turn, but not past the moves that waited before it. One of those then overtook it behind a snapshot.

**The fix.** A new move goes past every number in its outbox.

**Tests.** `moves_of_many_sessions_in_one_outbox_outlast_a_snapshot_of_the_first_edition`.
