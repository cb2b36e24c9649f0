# 415. The way back led into another world, or into a history that was given up

**How it showed.** On real peers, a founder's log was removed and its folder was used to found a new world. It dialled its old friends, and stopped with "is in another world".
And a peer of whose log a repair had left nothing started from a checkpoint and members of the history that was given up, where it should have asked for a contact.

**The cause.** The file [`way-back`](329-a-way-back-beside-the-log.md) named no world, and outlived a repair.

**The fix.** Its first line names the world, and another world's is ignored. A repair removes it, and [keeps only its members](2710-a-repair-left-no-way-in.md).

**The tests.** `a_folder_that_has_lost_its_log_does_not_look_for_its_old_friends…` in [`games/founding.rs`](../crates/murmuration/tests/games/founding.rs), and `a_repaired_peer_does_not_start_from_the_given_up_checkpoint…` in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs).

The daemon's `a_world_is_founded_once` waited for ever for a founder with no log to be refused. Such a founder now waits for its friends, and founds nothing. The test demands that, and the refusal once the file is gone too.

**The cost.** None.
