# 210. With `lock` removed, two peers wrote one log

**How it showed.** The file was removed while a peer ran. A second peer started, and each accepted another event at position 1 (real daemons, 4 of 4).

**Cause.** The lock was on a file that the next start made anew.

**Fix.** On Unix the directory itself is locked. Windows, and a file system that refuses that as NFS does, still lock the file; neither was run. A peer also stops if another stamp has taken the place of its own.

**Tests.** `scripts/disk-faults/faults.py lock-removed`.

**Cost.** None.

[4000](4000-locks-and-links.md) takes up what this leaves open.
