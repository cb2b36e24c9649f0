# 2517. Ctrl-C left the draft of a migration

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** A hidden folder stayed, with the secret key and part of the log.

**Cause.** Only a destructor removed it.

**Fix.** The command catches the signal, has the work stop at the next segment, and then removes the draft.

**Other design.** Removing older drafts at the next run would also cover a kill, but could take the draft of a migration that is running.

**Test.** `an_interrupted_migration_leaves_nothing_behind` in [`migrations.rs`](../crates/cli/tests/daemon/migrations.rs).
