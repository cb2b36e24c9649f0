# 1021. A snapshot just before what is left of a burst was called given up

**Fixed.** It was found by an attack on [960](960-a-burst-that-outgrows-the-retention.md) and [981](981-a-snapshots-checksum-that-outlasts-it.md), which were made side by side.

**How it showed.** With real peers. A trusted folder's log began within a stretch, and its newest snapshot was of the position just before. A game loaded that. Another peer, which had the event, told the game `given_up` back to position 0.

**Cause.** A log that lacks a snapshot's last event gives it a stand-in checksum. By 981, other peers allow for that only at a checkpoint's position, since logs began there. Since 960 a log can begin after any round that has an event.
Retention cuts there only if a later snapshot exists. So this also takes the loss of that snapshot, a desync, or a recovery that gives it up.

**Fix.** Where checksums are needed, a peer does not hand out a snapshot at such a place. It answered that it had none, and [now looks for a later one](983-a-snapshot-that-hid-the-later-ones.md).

| Other cure | Why not |
|---|---|
| No checksum | A stale reader with that bare position would pass, and get no gap |
| The stand-in of a `lost` gap | Every run takes that, so the game could go on among other events |

**Test.** `a_snapshot_just_before_what_is_left_of_a_burst…` in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs). It fails without the fix.

**Cost.** That game waits for a later snapshot. So it would if its snapshot were one event older, because a `lost` gap would follow.

## Attacks that found nothing

| Attack | How | Outcome |
|---|---|---|
| A log that begins within a stretch, opened by this program and by that of `ef6dd35e` | Real daemons | Both verify it, start, give the same gap and next event, publish, and serve a newcomer its snapshot |
| Further drops, holes, damage, returning members, tickets, stamps and keys, in such a log | By reading | Each looks a checkpoint up, and none takes the first segment to have one |
| A crash at each step of [1020](1020-a-repair-that-left-no-checkpoint.md) | By reading | The plan repeats the step. The notes that count are in the plan, and mark the log as a copy, so the peer does not rely on the votes that it drops |
| The advice of [1010](1010-advice-that-could-not-be-followed.md), after damage at some 40 places in each of two logs | Real daemons | No reader of a lost event resumed, with or without its checksum, and no snapshot of one was handed out. But see [1022](1022-a-damaged-first-segment.md) |
