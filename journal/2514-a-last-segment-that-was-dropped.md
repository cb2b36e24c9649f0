# 2514. A migration dropped a damaged last segment

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** With one bit of a header's salt flipped, it carried 64 of 84 events and exited with 0.

**Cause.** Only the first header was checked. Under a wrong salt no frame is valid, so the segment passed for a torn tail.

**Fix.** Every header is checked by the log's own decoder. The log must also reach the length that the old `stamp` gives, which shows a last segment that is cut short or gone. Format 3 has no stamp.

**Test.** `a_last_segment_that_is_damaged_cut_short_or_gone_is_refused` in [`migrations.rs`](../crates/cli/tests/daemon/migrations.rs).
