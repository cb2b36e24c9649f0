# 420. A backup that was poured over the log brought back events that a restore had given up

**How it showed.** On a simulated disk, a backup was restored and played on. The segments of a later backup, from before that restore, were then copied over the log. Readers got that run's event at a position where the world had another, and no gap.

**The cause.** Only the last segment's lineage was compared with the stamp, and that segment was newer than the backup. Our first cure for [damage among empty rounds](419-damage-among-empty-rounds.md) opened a second way in, since it compared only positions.

**The fix.** Half of a new lineage is the salt of the segment that it branches from. A segment is damaged if the very next one has neither its lineage nor one that names it. Nothing before damage is kept across a change of lineage.
A simpler rule, that no lineage begins with a checkpoint, would have missed segments that begin because the last was full.

**The test.** `the_events_of_a_run_that_a_restore_gave_up…` in [`log/tests/damage.rs`](../crates/murmuration/src/log/tests/damage.rs).

**The cost.** Two branches from one segment differ in 32 random bits, where they had 64.
