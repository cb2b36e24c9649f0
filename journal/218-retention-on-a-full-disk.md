# 218. Lowering the retention did not free a full disk

**How it showed.** With no free block, each start failed on `stamp`, whatever the retention (real daemons, 4 of 4).

**Cause.** The log was trimmed only after a commit, and a start writes files before that.

**Fix.** A start trims before it writes any new file, and goes by the snapshots whose files it has found. A first cure went by the log's list of them.

**Tests.** `scripts/disk-faults/faults.py full-disk`.

**Cost.** None.
