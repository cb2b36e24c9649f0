# 220. A founder was live before its founding was synced

**How it showed.** Killed just after it said `live`, it needed `--found` again (real daemons, twice, under load).

**Cause.** The first checkpoint was synced by the running peer, like any record.

**Fix.** The start syncs it, and marks the file after that. A start that finds only that checkpoint marks the file if it must.

**Tests.** `a_founder_that_crashed_before_it_marked_the_file_does_so_at_its_next_start`.

**Cost.** None.
