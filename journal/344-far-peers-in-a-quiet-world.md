# 344. A far peer in a quiet world never stamped its call

**How it showed.** Seven simulated peers with rounds of 20 ms and 70 ms of delay on each line had 44 to 89% of their calls accepted, in six runs of 40 s.

**The cause.** A seal took most of a window, so between two quiet batches the clock stood at the window's end. A peer stamps only for a round that its neighbours have opened, and always heard of that too late.

**The fix.** In a quiet batch a peer does not wait for that news. The same runs then had 97 to 100% accepted. Nearly all calls still take over 40 of such short rounds.

**The test.** `far_peers_get_their_calls_accepted_in_a_quiet_world` in [`deadline.rs`](../crates/lab/tests/deadline.rs).

**The cost.** The first parcel after a lull may be early for a neighbour, and be stamped again.
