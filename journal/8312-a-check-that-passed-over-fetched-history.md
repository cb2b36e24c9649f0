# 8312. `log verify` passed damaged history

**Found by** an independent model that tested the operator's tools.

**How it showed.** One byte changed in an archive's `log/past`. `log verify` and `doctor` called the log sound, while the host still had a good copy.

**Cause.** The check read only the first log.

**Fix.** It checks every layer too, and names the damaged file. Its totals are still the first log's.

**Test.** `a_check_finds_damage_in_fetched_history`.
