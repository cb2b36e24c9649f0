# 985. A review of 982, 1011 to 1013 and 1021, and of the checks that changed

It found [983](983-a-snapshot-that-hid-the-later-ones.md) and [984](984-a-late-report-that-a-stop-loses.md). All of the following is from reading.

| Question | Answer |
|---|---|
| Can a server lose count of a read, and stop serving (1011)? | No. The disk thread answers each one or stops the peer, and all three kinds of answer free its place in any state. Only a panic in a read of a snapshot would keep one |
| Can a stream spin or hang (982)? | A failed read is repeated five times a second, for 60 s. A checksum that differs is compared once in a round, and waits only while the peer is not live, or has not been for long |
| Can a dropped debt change an answer (1012)? | No. Only paid ones are dropped |

**The checks that changed since `3ad5a699`.** No limit, seed or excuse of a test in CI is weaker. Of [the six planted bugs that were missed](1032-planted-bugs-that-were-missed.md), four are now caught in a way that shows less than it once did:

- `far-behind`, `laggard-asks` and `noisy-timers` are now caught by direct tests. Their scenarios still run, but nothing shows that those can fail.
- `unsynced-vote` may now be caught as a stuck world, and need not split one. `scripts/plant-vote-bugs` still requires a split of its own plant of that name.
