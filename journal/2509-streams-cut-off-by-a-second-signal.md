# 2509. A second signal cut the streams off

**Found by** an independent model that checked the remaining promises, on real daemons.

**How it showed.** After two presses of Ctrl-C, 1 of 20 streams had its last heartbeat.

**Cause.** The signal's branch ended first, which dropped the server.

**Fix.** That branch only stops the peer. The server always ends by itself.

**Cost.** The exit can take up to two seconds more if clients do not read. A reader that is further behind than that is still cut off.

**Test.** `every_stream_says_why_it_ends_after_a_second_signal` in [`api.rs`](../crates/cli/tests/daemon/api.rs).
