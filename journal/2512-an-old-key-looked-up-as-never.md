# 2512. A key of the old world was looked up as `never`

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** A migrated peer said `never` of a key whose event was in its own stream.

**Cause.** Its empty table of keys counted as complete from position 0.

**Fix.** The founder's table, and the ledger's for all others, are complete only after the last old position.

**What is left.** A world that was migrated before this fix has nothing in its ledger that names that position.

**Test.** `a_key_of_the_old_world_is_never_said_to_have_no_event` in [`migrations.rs`](../crates/cli/tests/daemon/migrations.rs).

[4002](4002-what-old-and-damaged-logs-need.md) takes up what this leaves open.
