# 1022. The advice for a damaged first segment left no log

**Fixed.** No answer was wrong.

**How it showed.** With a real daemon. A lone host that had been moved once had two segments, and its only checkpoint was in the first. After damage there, the advice was to move both away.

**Cause.** [1010](1010-advice-that-could-not-be-followed.md) advised a cut only for an only segment. But a trusted start begins a segment with no checkpoint, and so does a segment that is full.
Since [960](960-a-burst-that-outgrows-the-retention.md), the segments before the damaged one may have no checkpoint either.

**Fix.** The message advises the cut whenever moving the segment away would leave no checkpoint.

**Test.** `so_does_a_host_that_was_moved_and_whose_first_segment_is_damaged` in [`friends.rs`](../crates/cli/tests/daemon/friends.rs).
