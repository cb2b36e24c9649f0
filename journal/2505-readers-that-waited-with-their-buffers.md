# 2505. Readers that waited with their buffers

**Found by** an independent model that tested the API and the commands, on real daemons.

**How it showed.** 3,300 streams that read the log from its start took over 2,300 MiB, where the bound is 768.

**Cause.** A stream that waits for its turn at the log holds its own lock, so nobody could take away its empty queue.

**Fix.** It gives that up itself before it waits. One that gets a turn at once keeps it.

The test's 400 readers took 382 MiB before the fix, and take under 200 after it.

**Test.** `readers_that_wait_for_the_log_keep_nothing_that_they_read_ahead` in [`load.rs`](../crates/cli/tests/daemon/load.rs).
