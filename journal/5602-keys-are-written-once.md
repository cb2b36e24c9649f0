# 5602. A checkpoint leaves out the keys of the one before

**The problem.** Every checkpoint held all of a publisher's idempotency keys. With 200 keyed events of 850 bytes a second, its log grew 1.7 times as fast as another peer's after four minutes, and 2.9 times after twelve.

| Option | Verdict |
|---|---|
| Space checkpoints by the keys | Rejected. The ledger decides on checkpoints, and cannot know a member's own keys |
| A file of keys beside the log | Rejected. Every backup, repair and rollback would have two files to keep in step |
| Read the keys from old blocks at a start | Rejected. That is ten minutes of log, and lacks the keys that a skip has brought |
| Write only the new keys, and how many of the last checkpoint's come before | Chosen. The core is unchanged, and old logs have no such note |

The log keeps the checkpoints that a restart needs. If those would tie up over half of the retention, it writes a whole one. On real daemons the same load now gives a ratio of 1.0 after four minutes.

**The price.** Damage before the last checkpoint can now take keys. The peer then treats them as those of rounds that it has skipped: retries are unknown for up to ten minutes, and none makes a second event.
