# 209. One failed write of the stamp let a host found twice

**How it showed.** The first update of `stamp` failed, and the log was later lost. `host` founded its world again (real daemons, 4 of 4).

**Cause.** A failed write only warned, so the stamp said "never ran" for the whole run, and such a founder was allowed to try again.

**Fix.** Nothing is confirmed until the stamp has followed the log, and a marked file never founds: see [200](200-founding-twice.md).

**Tests.** `scripts/disk-faults/faults.py stamp-write-error`.

**Cost.** A stamp that stays unwritable stops the peer.
