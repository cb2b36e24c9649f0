# 249. A late snapshot of given-up events was stored

**How it showed.** A game's snapshot reached its real daemon after the repair, once that had passed the same position again. It was then handed out as the state that stands.

**The cause.** The call named only a position.

**The fix.** `put_snapshot` takes a bookmark, in every language, and is judged like a reader's place. The C library and C# fill it in from their own stream.
Over HTTP a bare position is refused wherever a reader's would be. In the library it also passes if this run has served it, since a late call goes to the handle of the old run.

Our first cure made that exception for HTTP too. Any other reader of the daemon then opened the door.

**The test.** `a_state_that_was_given_up…` in [`games/snapshots.rs`](../crates/murmuration/tests/games/snapshots.rs), and `a_client_whose_events_were_given_up…` in [`daemon/owner.rs`](../crates/cli/tests/daemon/owner.rs).

**The cost.** After a recovery, an HTTP game that names no history can have a true snapshot refused.
