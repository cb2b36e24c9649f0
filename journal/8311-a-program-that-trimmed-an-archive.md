# 8311. A program that opened an archive's directory dropped its history

**Found by** an independent model that tested the operator's tools.

**How it showed.** A host had run with `--archive`. A game in Python then opened that directory with a small retention, and the oldest events were deleted.

**Cause.** Only the daemon looked for `DIR/archive`.

**Fix.** The peer itself does, as it opens the directory. Only the daemon archives snapshots and earlier modules, and it fetches the modules at its next start.

**Test.** `any_program_that_opens_an_archives_directory_keeps_its_history`.
