# 451. Old logs that the watermark missed

**How it showed.** A lone seat's log went back while its machine stayed up. It went on and used positions again, although the watermark had the evidence, in three cases. Simulated.

| Case | Cause | Fix |
|---|---|---|
| The log is from before the last reboot | Each boot begins a new series of counts, and two series could not be compared | A series carries its number among those of its log. A log of an earlier one lacks the watermark's votes |
| The log goes back a second time | The run that noticed had begun a new series | The same |
| The run that noticed is killed before its note is synced | It had already replaced the watermark | The old watermark stands until the run has voted or found its fence |

Councils of two or more were safe all along, since such a log counted as doubtful.

**Tests.** `old_copies::a_log_from_before_the_count…`, `old_copies::a_log_that_goes_back_twice…` and `old_copies::an_old_log_is_still_known…`.

**Cost.** A newer log that is put back after an old one has run now counts as a copy too, as it lacks that run's votes. A lone seat then needs `--trust-folder` once. No format changed.
