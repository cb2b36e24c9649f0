# 8423. In C, a poll after `main` now works

This mends [3084](3084-calls-after-main.md), which weighed moving every call to another thread.

**Fix.** Only a poll needs tokio's values of the thread, and it lends no string of its own thread. So only a poll moves to a new thread, and only once those values are gone. A string that is lent then is never freed. Windows starts no thread while it unloads a library, so there a program must still finish before that.

**Test.** `a_poll_works_after_main` in [`contract.c`](../crates/ffi/tests/contract.c), which was an expected failure.
