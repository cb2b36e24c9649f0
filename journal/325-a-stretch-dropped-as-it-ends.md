# 325. Three seconds away stranded a member of a quiet world

**How it showed.** On real peers whose logs were over their retention, a member that was down for 3 s across a checkpoint held for good. It had missed no event.

**The cause.** Every log dropped the stretch with no events the moment that it ended. A peer stepped over no fewer than 2,048 rounds, and one event before the next checkpoint made all later ones useless.

**The fix.** At a hole a peer steps over any distance. A log keeps a stretch until the 97 rounds that prove its end are sealed, which [the next entry](326-one-rule-for-holes.md) tells of.

**The test.** `a_hole_is_stepped_over_from_its_last_rounds`, `a_hole_is_stepped_over_from_its_second_half` in [`stories/returning.rs`](../crates/core/tests/stories/returning.rs).

**The cost.** A stretch is dropped 97 rounds later.
