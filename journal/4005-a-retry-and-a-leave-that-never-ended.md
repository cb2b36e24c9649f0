# 4005. A retry got 504 for ever after a lost log, and a leave ended as too old

**The retry.** A peer that has lost its log replays from ten minutes back. A key that was tried early in that replay was judged by the replay's time, doubted, and stayed so while it was retried: 4 of 4 times on real daemons.
A doubt is now final only once the peer has settled, and is then judged as of the key's first call. A key that the peer really cannot judge still stays unknown, as [2518](2518-keys-before-the-given-checkpoint.md) chose.

**The leave.** The last member with an old program left, which let the world fix the next ledger version, so it stopped as `too_old` and kept its vote key: 7 of 7 times.
Having the ledger wait for leavers would change released versions. Ending at once could take the only copy of the leaver's last rounds away. So a leaver whose last round has the old rules goes on as usual, and ends its leave at the latest before the first round of the new ones. That helps only leavers of this release or later.

**Tests.** `a_call_that_is_retried_all_through_the_replay…` and `a_leave_that_moves_the_world_on…`, both simulated.
