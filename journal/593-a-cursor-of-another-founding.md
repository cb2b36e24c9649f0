# 593. A cursor of another founding skipped events

**How it showed.** A real guest had a world file from before the founding. Its log was removed, and it joined a second founding of that file. A reader with a named cursor and no checksum got the second event first, with no gap and no error.

**Cause.** [573](573-what-another-world-left-in-a-folder.md) compared the cursors' world only at the start, when such a guest does not know its founding.

**Fix.** They are compared at each use.

**Test.** `a_cursor_of_another_founding_skips_no_event…` in [`daemon/disks.rs`](../crates/cli/tests/daemon/disks.rs).

**Cost.** Until such a guest has its first checkpoint, a call that needs its old cursors gets 503 `joining`.
