# A snapshot that a repair had left with no log was never handed out

**Found by** an independent model that tested the disk and the operator's tools, on real daemons.

**How it showed.** While the peer's contact was down, the call for a snapshot never ended.

**Cause.** It waited without limit for the log to reach the snapshot, to get a checksum.

**Fix.** After 3 s it hands the snapshot out with its position and history alone.

**Test.** `a_snapshot_that_a_repair_has_left_with_no_log_is_given_back_while_nobody_answers`.
