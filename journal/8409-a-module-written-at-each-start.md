# 8409. On a full disk, a host that passed its game could not lower its retention

**Found by** an independent model that tested the operator's tools.

**Cause.** Each start wrote the module again, before the log was trimmed.

**Fix.** A sound copy is only synced.

**Test.** `a_start_writes_its_module_again_only_if_that_is_damaged`.
