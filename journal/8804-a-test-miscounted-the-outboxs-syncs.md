# 8804. A test miscounted the outbox's syncs

**Found by** a run of the game's tests. `moves_do_not_wait_for_a_slow_disk_and_share_its_syncs` then failed 54 of 200 runs on a busy machine.

**Cause.** Its moves were made before the game was ready, and such moves now wait for an entry that releases them. That entry is written after the first sync, and takes a third if the second has begun.

**Fix.** The test holds a ready game's moves to the same two syncs, and early moves to three. The outbox is unchanged.
