# 208. The counter file failed open

**How it showed.** A host that was rolled back said `is_copy: false` if its counter was not mounted, could not be read once, or had missed one write (real daemons, 4 of 4 each).

**Cause.** A missing or unreadable counter counted as none, and one failed write ended all writes to it.

**Fix.** The stamp says whether its run kept a counter. A start fails if that is then missing, damaged, unreadable or another key's. `--trust-folder` overrides all of those but a read error. A failed write makes the file anew, and if that keeps failing the peer stops before it confirms anything more.

**Tests.** `scripts/disk-faults/faults.py counter-not-mounted counter-read-error counter-write-error counter-stays-unwritable`.

**Cost.** A peer does not run without its counter's volume. A start without `--counter-file` is still allowed, and unchecked.
