# 224. Unlisted snapshots were deleted before the new one was stored

**How it showed.** By reading: a `put_snapshot` that failed had already deleted the files that a log which is put back would list.

**Cause.** They were deleted first.

**Fix.** Nothing is deleted until the new file's name is durable.

**Tests.** `a_file_that_the_log_does_not_list_stays_until_another_snapshot_is_stored`.

**Cost.** The disk must hold one more snapshot for a moment.
