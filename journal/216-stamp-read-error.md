# 216. One read error on the stamp made a folder a copy for good

**How it showed.** A lone host held at that start and every later one (real daemons, 5 of 5).

**Cause.** Any error counted as no stamp, and that verdict was written to the log.

**Fix.** The error fails that start: see [203](203-snapshot-read-error.md). The stamp also has a checksum now.

**Tests.** `scripts/disk-faults/faults.py stamp-read-error`.

**Cost.** A stamp that stays unreadable must be removed, and the folder then counts as a copy.
