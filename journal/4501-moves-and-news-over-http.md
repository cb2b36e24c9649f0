# 4501. Moves and news over HTTP

## The problem

The daemon runs the world's module, and a program with no package must be able to make a move exactly once, and to follow the game without losing news.

## Moves

| Option | Verdict |
|---|---|
| Through the session's outbox | Rejected. The outbox names a move itself, so a caller that lost its answer could not ask again. A table from keys to moves would be a second durable store, synced with the first |
| As a plain event with the peer's idempotency keys | Chosen. Those keys already survive a crash, a refusal means what it does for any event, and no move waits for a sync of its own |

The answer then waits until the daemon's game has passed the event's position. A repeated call needs an old outcome, even after a restart, which the feed below provides.
In a world with accounts, a move waits until the session has shown its certificate. It would otherwise count for the bare key.

## News

| Option | Verdict |
|---|---|
| A replay for each reader, from the snapshot before its cursor | Rejected. Each reader would run every rule again and hold a state, and the read-only token could ask for thousands |
| A file of news | Rejected. It would double what the log writes, for something that can be computed again |
| The last ten minutes or 16 MiB in memory, which all readers share | Chosen |

The first plan held the session at the feed's oldest cursor, so that a restart would fill the feed again. But a held session stores no snapshot, and a world of daemons would have sealed none.
A restarted daemon now begins at its oldest snapshot within 40,000 positions. A reader that is further behind is told of a `lost` gap.
An exporter that may be away for longer should use a package's session, which opens after any cursor that the log still covers.

`game activate` gives the owner's key to the daemon, since the session signs only after it has tried the migration. So the command refuses a peer on another machine.
