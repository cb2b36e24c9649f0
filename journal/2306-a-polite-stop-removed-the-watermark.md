# After a polite stop, a rollback went unnoticed

**Found by** an independent model that tested small worlds, on real daemons.

**How it showed.** A file system went back to when its peer was the only seat, with no reboot. A second event got position 2.

**Cause.** A leave removed the watermark, since the vote key was erased. But the rollback brings that key back. Root's first run removed it too, so that a service could take the folder over.

**Fix.** The file stays. Where root used to remove it, it is renamed and made readable by all. Under that name it can show a log to be old, and never vouches for one, since a later run by another user cannot move it.

**A hole in the first fix.** A second independent model came back for a visit with no vote, which replaced or hid the renamed file. A count of no votes now does neither.

**Cost.** One page of memory stays in use for each key until a reboot.

**A second hole.** A log from before its founder's first vote has no count, so no watermark showed it to be old. Such a log is now old if the watermark counts any vote. That alone would refuse a second migration of one folder, so the file also names its founding, and says nothing of any other. Release 427adc4f takes the longer file for a reboot.

**Tests.** `a_log_that_goes_back_after_a_polite_stop_is_known_for_a_copy` and `a_founders_log_from_before_its_first_vote_is_known_for_a_copy`.

Commit 427adc4f cannot read the longer watermark. A peer that goes back to that release counts each restart as a reboot, until its machine is really rebooted.

The fix also stopped a second `swarm --genesis` on one machine, whose logs have the first run's keys and founding. Seeding a log now removes that key's watermark.
