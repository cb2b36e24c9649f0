# 8307. A lone host's backup, restored as the manual said, stayed halted

**Found by** an independent model that followed the manual as a new user.

**How it showed.** The manual said to leave `vote-key` out of a backup, and to restore a lone host with `--trust-folder`. That host held for good, with "1 of the council's 1 seats answer, 1 with no key". Its status advised the trusted start first. With only its keys and world file, `host` advised two flags that it does not have.

**Cause.** Trust vouches for a log, and cannot replace a key. Only a recovery seats a new one.

**Fix.** The manual gives the recovery as the way to restore. Where no seat has its key, the status names the recovery and not the trusted start. The advice for a world that is already founded begins with `join`.

**Test.** `a_lone_hosts_backup_with_no_vote_key_names_the_recovery_that_it_needs`.
