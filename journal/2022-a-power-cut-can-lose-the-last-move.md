# A power cut can lose the last move

**Who found it.** A model that listed the known faults, and another that showed it on real disks.

**How it showed.** With the outbox's sync delayed, 18 power cuts lost 734 moves that had not been sent.

**The cause.** The call returns before the sync, so that a frame never waits for the disk.

**The fix.** It is still open by default. `flush` now waits for the disk. A sync in every call was measured and not adopted: on a busy virtual disk, 500 appends of 40 bytes took a median of 0.007 ms, and their syncs 0.24 ms, with 2.1 ms at worst. That would hold one player to about 4,000 moves a second there, and stall a frame on a slower disk.

**Tests.** `known_issue_a_power_cut_just_after_the_call_loses_a_move`.
