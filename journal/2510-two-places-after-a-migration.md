# 2510. Two places for the last position of a migration

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** In a migrated world with presence, the founder and a newcomer called each other's place for the last old position `given_up`.

**Cause.** The first ledger is made by applying made-up rounds, whose joins left their chain as that position's checksum.

**Fix.** The ledger takes the old block's checksum, or none if the log ends with a gap. A world that is already migrated has the wrong one in a hashed checkpoint, so a checkpoint of version 1 from before any parcel is taken to have none.

**A wrong guess.** The first cure accepted any checksum at the position of the ledger's first checkpoint. That is the made-up founding, at position 0, so it did nothing.

**What is left.** A place that a newcomer of the earlier release has already handed out for that position is still refused by the founder.

**Test.** `the_last_old_position_has_one_place`, `a_world_that_the_last_release_migrated_calls_neither_place_of_that_position_given_up` in [`migrations.rs`](../crates/cli/tests/daemon/migrations.rs).

[4002](4002-what-old-and-damaged-logs-need.md) takes up what this leaves open.
