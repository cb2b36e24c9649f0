# 2508. Each WebSocket left a waiter behind

**Found by** an independent model that tested the API and the commands, on real daemons.

**How it showed.** The daemon grew by about 270 bytes for each WebSocket that had closed.

**Cause.** Each waited for the peer's stop, and that list was emptied only at the stop. The list of those who wait for it to be live had the same fault.

**Fix.** One function adds to every such list, and drops those that have given up before it grows.

**Test.** `closed_web_sockets_leave_nothing_behind` in [`load.rs`](../crates/cli/tests/daemon/load.rs).
