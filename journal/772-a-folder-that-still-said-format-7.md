# 772. The last release misread a folder that still said format 7

**How it showed.** In [the audit of an upgrade](1102-the-audits-runs.md#an-upgrade), real daemons of `d3b0cf7` were started on folders that this version had written.
They took them for copies, or called the log damaged and advised moving segments away, or rewrote checkpoints so that a newcomer later stopped as `diverged`.

**Cause.** The stamp, the ledger and the blocks had gained contents that the release misreads. Each change was checked only forwards, and the format's number stayed.

**Fix.** New segments say format 8, and those of 7 are still read. A start on a format 7 log begins a new segment before it writes a record, the stamp or the file `stream`, and a repair does so before it writes its plan.
The release reads every header before it changes anything, and refuses the whole log. A start rewrites no header, so a crash leaves at worst a torn new one.

The segment is not begun when the log is opened. It would make a log that was restored alone look longer than its stamp says, and a full disk must be trimmed first.
So it follows the check for a copy, and a copy's segment begins a new lineage.

**A second bug,** which the test of crashes found. A torn header was written anew in the old lineage, even if it had begun a new one. After a crash or a full disk at that moment, a restored log thus looked longer than its stamp.
That could happen at any start of a copy. A file with a torn header is now removed, and the log goes on in the segment before it.

**Cost.** There is no way back to the release. The first start takes one more file and one more sync, and a start after a torn header reads the log twice.

**What was left.** A repair could cut away every segment of format 8. [904](904-a-cut-that-left-format-7.md) has cured that.

**Tests.** `a_format_7_folder_opens_with_all_its_events_and_is_then_of_format_8`, in `games/folders.rs`, and `a_crash_at_any_byte_of_an_upgrade_loses_nothing_and_hides_no_copy`, in the log's tests.
