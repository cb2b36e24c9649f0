# 2501. A commit that `tail` never repeated

**Found by** an independent model that tested the API and the commands, on real daemons.

**How it showed.** The daemon was down at the last commit of `tail --cursor -n 3`. It exited with 0, and the next run printed the same events.

**Cause.** It committed only what had moved within one pass of its loop.

**Fix.** It keeps the position that the daemon has confirmed apart from the one that it has printed, and commits whenever they differ, first of all after it has reconnected.

**Test.** `tail_commits_what_it_printed_while_its_peer_was_down` in [`cursors.rs`](../crates/cli/tests/daemon/cursors.rs).
