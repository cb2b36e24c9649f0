# 339. A fresh ticket named a checkpoint that its issuer had dropped

**How it showed.** While the host was off, a real newcomer was told to get a fresh ticket, and every fresh one was the same.

**The cause.** A short history's ticket named its first checkpoint, whatever the log retained.

**The fix.** A ticket names none before the first that the log has.

**The test.** `a_fresh_ticket_lets_a_friend_in_while_the_host_is_off` in [`games/catching_up.rs`](../crates/murmuration/tests/games/catching_up.rs), on real peers.

**The cost.** None.
