# 3084. In C, a poll after `main` has returned is reported as a bug

**Found by** an independent model that tested the C interface, with a real peer.

**How it shows.** `murmuration_poll` returns `MURMURATION_CODE_BUG` in a function of `atexit` or a static destructor. Later calls for snapshots and showdowns then do the same, so a last snapshot is not stored. `murmuration_leave` and `murmuration_free` work.

**Cause.** `exit` first destroys the thread's own variables. Tokio needs one to wait for a change, and panics while the poll has its lock. Calls that lend a string keep it in another.

**Why it is open.** Each call could move to a new thread once its own is ending. But a lent string would die with that thread, a session's callback would run on it, and Windows lets no thread start while a library unloads. That was not built.

**Test.** `a_poll_works_after_main`, since [8423](8423-polls-after-main.md), in [`contract.c`](../crates/ffi/tests/contract.c).
