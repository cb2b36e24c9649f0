# 207. A friend's log passed for the peer's own

**How it showed.** A player copied a friend's `log` in. A look-up said `never` of a delivered event, and the retry was delivered again (real daemons, 4 of 4).

**Cause.** Nothing tied a log to a key, so the friend's idempotency keys and votes were taken for the peer's.

**Fix.** Each segment's header names its writer, and a log with another's records is refused and left as it is. A first cure named the writer in a file beside the segments, and missed a copy of those alone.

**Tests.** `scripts/disk-faults/faults.py friends-log`, and `a_log_is_refused_without_its_key_and_is_the_original_again_with_it`.

**Cost.** A header grows from 20 bytes to 40. A log whose `identity` is lost must be moved away.
