# 329. A host or a guest that lost its log could not find its friends

**How it showed.** On real peers, a host whose log was deleted exited, and a guest's peer said that no contact had answered while three friends were playing.

**The cause.** The members' addresses and the checkpoints lived only in the log. The world's file names only the host.

**The fix.** A live peer notes a checkpoint of its own history and three members in `DIR/way-back`. A start with no log uses those, unless its player gives others. A host that was only away is in [entry 327](327-the-last-council-as-a-root.md).

**The test.** `a_host_or_a_guest_that_has_lost_its_log_comes_back_with_no_ticket` in [`games/catching_up.rs`](../crates/murmuration/tests/games/catching_up.rs), on real peers.

**The cost.** A small synced write when those members change, and else at most one a minute. The note ages as a ticket does.
