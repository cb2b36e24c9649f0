# 2506. Pongs that nobody read

**Found by** an independent model that tested the API and the commands, on real daemons.

**How it showed.** A WebSocket that sent pings and did not read grew the daemon by 1.1 GiB in 3 s.

**Cause.** The library queues a pong for each ping, and reads on when it cannot write.

**Fix.** The daemon flushes after each control frame, so TCP slows such a client. The gateway's sockets already limit their write buffer.

**Test.** `pings_whose_pongs_are_not_read_take_no_memory` in [`load.rs`](../crates/cli/tests/daemon/load.rs).
