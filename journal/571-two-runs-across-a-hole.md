# 571. Segments of a run that was given up came back across a hole

**How it showed.** On a simulated disk, a backup was restored and played on, until the retention had dropped its first segments. A later backup of the first run was then poured over the log.
Readers got that run's event at a position where the world had another, and no gap.

**Cause.** [420](420-segments-of-two-runs.md) compared the lineages of neighbouring segments only. A hole passed if the positions at its two ends were equal.

**Fix.** A hole must have the same lineage at both ends, or it is damage. The retention leaves no other. One function decides that for the scan, for damage and for the retention.

**Tests.** `segments_of_another_run_do_not_come_back_across_a_hole` and `the_retention_leaves_no_hole_where_a_lineage_begins` in [`log/tests/damage.rs`](../crates/murmuration/src/log/tests/damage.rs).

**Cost.** A log keeps one stretch of empty rounds for each restore, move or repair, until what precedes it is dropped. If the retention has already dropped such a stretch, the next start sets aside what precedes it, and readers get a gap.
