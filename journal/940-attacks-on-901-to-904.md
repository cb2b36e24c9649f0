# 940. Attacks on 901 to 904, which found no bug

**Sound logs with no links ([903](903-segments-with-no-link.md)).** Real peers of the format 7 release ran in worlds of 1, 3 and 4, most with 1 MiB of retention.
They had heavy load, idle stretches, kills at random moments, skips, holes from retention, lost logs, a recovery and repairs.
Over 150 folders were copied as their peers stopped, and `log verify` of both versions said the same of each. Both daemons then opened 34 folders: the streams were equal, and no segment was set aside.
Nor was one when a last segment of format 8 was cut to each length from 0 to 99 bytes. A log with a segment taken out and the rest renumbered was found to be damaged.

**Cuts ([904](904-a-cut-that-left-format-7.md)).** A repair of two real format 7 folders was killed before each write, sync, rename, truncation and removal. One cut went back to before the first record.
From the first header of format 8 on, the earlier program refused the log at every step, and a second repair always left the same events. Power cuts were not tried.
In the middle of a cut, `log verify` says that the log is shorter than its stamp, which is true.

**Events held back ([902](902-events-before-the-trusted-hello.md)).** Simulated, with 1, 2, 3, 5 and 9 seats, three restarts in a row, and a follower that published 20 events a second. No world stalled.
The same runs were made with and without the rule, for 2 seats and more. Where too few seats were trusted for the world to seal that, the rule applies at every restart.
It then made the longest pause up to 0.2 s longer, and about one more call was refused after each power cut of all seats. The `late` gaps were the same.

**Stale readers ([901](901-a-game-that-loaded-its-snapshot-too-early.md)).** On real peers, a restored guest neither loaded nor took a snapshot of the lost run.
A bare position of that run was refused at the host, the guest and a newcomer, also once each had handed out a new snapshot at that very position.
