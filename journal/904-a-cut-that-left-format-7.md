# 904. A repair's cut could leave a log that said format 7

**How it showed.** On a simulated disk, and left by [772](772-a-folder-that-still-said-format-7.md). A cut took every segment of format 8. After a crash just then, an earlier program would have opened the folder.

**Fix.** Before it removes anything, a cut makes the header of the last segment that stays say 8. If no record stays, the first segment's header does.

**Why not a new segment.** It would have to follow a hole while the cut goes on, and a scan takes that for damage.

**Tests.** `a_cut_leaves_no_log_that_says_format_7` and `a_crash_at_any_step_of_a_cut_leaves_a_segment_of_format_8`, in the log's tests.

**Cost.** One more sync, in a repair that reaches back into format 7. It is the only write that changes synced bytes: 40 of them, at the start of a file. A disk that tears a single sector just then leaves a damaged header.
