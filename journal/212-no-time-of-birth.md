# 212. Where files have no time of birth, a backup passed for the original

**How it showed.** On ext4 with 128-byte inodes, one of eight restores went unnoticed, and a position was given twice (real daemons, 4 of 4).

**Cause.** The stamp fell back on its inode's number alone, which is used again.

**Fix.** There it records the time of its first change. It is renewed after 3 s, so one that changed more than 4 s after that is another file. No tool that copies files can set that time.

**Tests.** `scripts/disk-faults/faults.py no-birth-time`.

**Cost.** On such a file system, changing the stamp's owner or permissions makes the folder a copy.
