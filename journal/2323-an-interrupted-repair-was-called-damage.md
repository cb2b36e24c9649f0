# `log verify` called an interrupted repair damage

**Found by** an independent model that tested the disk and the operator's tools, on real daemons.

**How it showed.** It failed for a folder whose next start finished the repair.

**Cause.** It compared a half-cut log with its stamp.

**Fix.** It leaves that comparison out while the repair's plan is there.

**Test.** `a_log_whose_repair_was_interrupted_is_not_called_damaged`.
