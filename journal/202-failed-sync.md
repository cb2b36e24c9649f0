# 202. After a failed sync, a restart built on bytes that were not on the disk

**How it showed.** A sync failed, the peer was started again, and it accepted five more events. After a clean reboot its log was damaged (real ext4 on a thin volume, 4 of 4).

**Cause.** Linux marks the pages of a failed sync as clean. The start read them from the cache, and its own sync wrote nothing.

**Fix.** A start writes back the bytes that it has checked, from the last offset that a frame vouches for, and syncs them. A first cure rewrote the whole last segment from a second, unchecked read.

That was not enough on Linux 6.18, where the same case failed 9 times of 9. The blocks of the failed sync stayed `unwritten` in ext4's extent tree although they were written and synced again, and read as zeros
after the reboot. So on Linux a start first drops the last segment from the cache. It then finds the failed commit torn, and cuts it off. To copy the segment to a new file would need room on a full disk.

On Linux 7.3 the case failed again, 8 times of 8, and lost nothing: once out of the cache, those blocks gave `EIO` on every read until the file system was mounted again. So each start failed, although the error's advice had been followed.
A start must not take a failed read for a torn write. The run whose sync failed does know where its synced bytes end, so it now cuts the file back to there before it stops. A power cut could have left the same file.
If that run is killed first, such a kernel still fails each start until the next mount, with an error that names the file.

**Tests.** `a_start_writes_again_all_that_a_failed_sync_may_have_left_in_the_cache`, and `scripts/disk-faults/faults.py failed-sync`.

**Cost.** A start writes about one commit again, and reads up to one segment from the disk and not from the cache.
