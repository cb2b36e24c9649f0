# 221. A file that could not be looked at was taken for absent

**How it showed.** By reading: one failed `stat` would skip an unfinished repair, or forget the doubts in `stream`.

**Cause.** `Path::exists` is false on any error.

**Fix.** Only "not found" means absent, for every file of a peer. A repair no longer ignores errors in listing the snapshots either.

**Tests.** `a_file_that_cannot_be_looked_at_fails_the_start_and_is_not_taken_for_absent`.

**Cost.** None.
