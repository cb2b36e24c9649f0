# 9405. The state went back after a restart with half of a new log

**Found by** the model that wrote [8510](8510-caught-up-was-a-bare-position.md).

**Cause.** The peer took its log for whole unless this very run had begun with an empty one.

**Fix.** The core already notes, for its votes, when a new log or a copy has got past all that an earlier run can have done. `has_all_it_delivered` now asks that, and the second flag is gone.

**A false alarm.** 8510 also said that a follower's power cut can undo a moment of timers. By reading, it cannot: a game follows the clock, and that has every round synced before its time is told (`note_time`). We cut no power to check.

**Test.** `so_does_one_that_is_restarted_while_it_replaces_a_lost_log`.
