# 9413. `never` of an old key, where no checkpoint shows the migration

**Found by** the model that wrote [4002](4002-what-old-and-damaged-logs-need.md).

**Cause.** Only the second checkpoint shows where a world that 427adc4f migrated began, and the ledger drops that after 1,024 more.

**Fix.** A peer that opens a ledger before version 2 with a full list takes its keys to be complete only from the oldest checkpoint left. A look-up from before that is `unknown`.

**Cost.** The same holds in such a world that was never migrated. Doing so in every version would cost all worlds their late retries, for the sake of one release.

**What stays.** A peer that was first updated to an earlier release has a later ledger, and still says `never`. The one bookmark of the last old position is still refused, since nothing names that position.

**Test.** `an_old_world_whose_checkpoints_no_longer_show_a_migration…`, of the ledger alone. We ran no such world.
