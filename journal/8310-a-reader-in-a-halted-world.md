# 8310. In a halted world, a reader of skipped history got neither events nor a gap

**Found by** an independent model that tested joining.

**How it showed.** A guest leapt, and its host, the only voter, crashed. A reader at the guest had had nothing after 400 s.

**Cause.** The first search waits five minutes for a silent holder, and counted no time while the world held. That dates from when a gap was final.

**Fix.** That time counts. A later search still finds the events when the holder is back ([7500](7500-a-gap-that-is-not-final.md)).

**Test.** `a_backfill_gives_up_on_a_holder_that_is_gone_although_the_world_holds`.
