# 2513. A migration revived a given-up history

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** The longest log was that of an overruled peer. The new world had 10 given-up events, and lacked 7 that stood.

**Cause.** The reader of old logs dropped every note.

**Fix.** It finds the recoveries that the log has heard of by the owner's signature, and the log's own history from its checkpoints and blocks. It refuses a log with a position past the branch.

**What is left.** An overruled peer of format 5 stopped and wrote nothing, so its folder is the same as that of a peer which never heard. No reader can tell them apart, and the manual says which folder to take.

**Test.** `a_history_that_was_given_up_is_refused` in [`migrations.rs`](../crates/cli/tests/daemon/migrations.rs).
