# 5703. Asking history

**The problem.** A studio wants its game's past in a database, exactly once, and the state as it was at any place. A daemon keeps ten minutes of news, and that news has no values.

## Where the events come from

| Option | Verdict |
|---|---|
| Read the log's files | Rejected. Only a running peer knows which records a recovery has given up, and a second judge could disagree with it |
| The daemon replays, and streams the lines | Rejected. A long replay would take the peer's memory, and its crash would take a voter |
| **Another process reads the peer's stream, and runs the rules itself** | Chosen. The peer must be running |

## The cursor

| Option | Why not |
|---|---|
| The news's own cursor | A timer can change entries and tell nothing |
| A place, with its time | One event or one instant has many lines, and a place outlasts a rescue that replaces its outcomes |
| **A position, a line's number after it, and a checksum** | Chosen |

An event's lines are numbered under the position before it, behind those of the timers. So a snapshot at that position is enough to count them again, and the number 0 is the position itself.
The checksum covers the module and the news's cursor, which covers all news so far. A cursor of a history that a recovery or a rescue has replaced is thus refused, and never skipped past.

## Rescues

A rescue takes effect before its own event, so a replay that stopped short of that event would give outcomes that no longer stand. The peer's game reports the position of its last rescue.
If that is past the snapshot, the replay first reads ahead to there, and takes an earlier snapshot if a rescue reaches back past this one. A world that was never rescued pays nothing.

## The archive

`--archive` lifts the retention, fetches the module of each activation in the log, and copies a sealed snapshot after an event for every 64 of its bytes. The folder `archive` keeps it on, since one start without a flag must not drop years of history.
A stored game can be replayed only from its module's first snapshot on, since native rules settled what came before.

A replay of 40,000 moves in JavaScript, with 80,000 lines, took 2.6 s in one run of the dev profile on a busy machine.

**Tests.** `crates/game/src/tests/chronicles.rs` resumes from random lines, places and snapshots through patches and rescues. `crates/cli/tests/daemon/replay.rs` kills the example's export at random, and its peer too.
