# 9503. Four false words to an operator

**Found by** independent models that tested the operator's tools and followed the manual ([8701](8701-wrong-answers-that-stay-open.md)).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `doctor` passed a host whose key, world file or cursors were lost or damaged | It skipped a host's world file to spare its certificate, and with that the key. Nothing read the cursors | It skips only the certificate | `the_doctor_finds_what_keeps_a_host_from_starting` |
| A studio's first server was told to delete its folder | A missing owner's key counted as the sign of a copied world file | A named voter is not warned. Any other founder is also told when all is well | `a_studios_first_server_is_not_told…` |
| `status` said that a peer was inside a game when none ran | It went by the files alone | It tries the folder's lock | `status_says_that_no_peer_runs…` |
| Daemons repaired themselves past a discarded change of the voters, and logged "only empty rounds" | The list of the owner's commands lacked it | It is named, and waits for a repair by hand as the others do | `a_change_of_the_voters_that_a_recovery_gives_up_is_named` |

`doctor` cannot tell a lost `cursors.json` from none, and a peer starts without it.

An independent model that tested this polled `status` in a tight loop, and its moment with the lock failed 11 of 1,175 starts of a game. A start now tries for 0.2 s. That race has no test, since one would depend on the machine's speed.
