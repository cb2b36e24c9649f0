# 2511. Players that never left a migrated world

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** After the migration of a trimmed log, the stream added up to three players and the list had one.

**Cause.** Presence was added up from the retained blocks, starting with nobody.

**Fix.** It starts from the roster in the old log's last checkpoint. World time and the last round come from there too, so they no longer fall if the log ends with a gap.

**Test.** `players_whose_joins_have_left_the_log_are_announced_as_having_left` in [`migrations.rs`](../crates/cli/tests/daemon/migrations.rs).
