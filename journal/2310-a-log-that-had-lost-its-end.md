# A log that was gone passed its check

**Found by** an independent model that tested the promises which nobody had checked, on real daemons.

**How it showed.** `log verify` exited with 0 when the only segment was empty or gone. A peer whose last sector was zeroed called its folder a copy, and said nothing of damage.

**Cause.** The check compared the stamp with the last segment only if there was one. A start cannot tell a zeroed end from a backup that was taken during a write.

**Fix.** The check fails if the stamp knows of records and there is no segment. A start warns when the log is shorter than its stamp, and the status names damage as a cause. It still drops the broken record and counts as a copy, which is safe and lets it fetch the rest.

**Test.** `a_log_whose_only_segment_is_empty_or_gone_fails_its_check`.
