# What a log may drop

Two faults. A lone host with `--retention-mib 1` said that it retained everything after 393, and gave a newcomer its
snapshot at 400 and then a `lost` gap after 400. And in a quiet world, empty rounds pushed real events out.

## Blocks without a checkpoint are no use to others

The log dropped segments by size, and a newcomer can start only at a checkpoint. So the oldest blocks that a
log reported, up to a whole interval between checkpoints, could be read by its own game and by nobody else. A snapshot
among them led nowhere. At 1 GiB that is half a percent of the log; at 1 MiB it can be nearly all.

Each checkpoint now begins a segment, and the log is dropped in whole stretches between checkpoints, and only
if seven eighths of the retention is left. What a peer reports is what it can serve: on real processes, with a snapshot at the
oldest retained event, a newcomer got a gap in three runs of three before 8aaf736, and in none of three after.
The price is that a log of 1 MiB grew to 3 MB in those runs, the distance between two checkpoints.
Fetching blocks backwards from a
checkpoint would also have worked, at the price of a second way to check history.

A snapshot that is more than twice the retention old is still let go, and a newcomer then waits for the next.

## Empty rounds

An idle lone host writes 494 bytes a round, or 430 MB a day (real, `retained_bytes` after 336 rounds). The default
retention thus lasted two and a half days with no event at all. We also found that a newcomer did not replay a
history of more than 55 minutes, however few its events, so it began with a gap that no snapshot filled.

| Option | |
|---|---|
| Do not count empty rounds | Right, but an idle host fills its disk at 13 GB a month |
| Rewrite old segments with one proof for each quiet batch | About fifty times smaller, by calculation, and still without bound. It needs a second format |
| Stop sealing empty rounds | The clock, evictions and handovers all run on rounds |
| **Drop stretches with no event, even from the middle, and do not count the other empty rounds** | Kept. The others were not built |

It needed no new message. A peer that cannot get its next round already asks for a checkpoint, and is now named the last
one with the same position, so it steps over the hole with no gap. The ledger's list of checkpoints thins quiet
stretches first too. The step rests on the same trust as any skip, so holes are made only in a log that is over its
retention, and only when no snapshot covers its oldest events.

## What falls short

- With an event at least every seven minutes and no snapshot, no stretch is quiet, and the log outgrows its retention
  by up to 430 MB a day. We chose that over losing events.
- A newcomer checks a proof for every 16 empty rounds that are retained: by calculation a minute of processor time for each idle day.

## Retention in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### Storage

A peer keeps four snapshots in `DIR/snapshots/`: the newest, the last one that was compared with the world's, the last that agreed with it, the one that may be sealed next, and then those that were served most recently.
It deletes one only after its successor is confirmed, so leave room for five. Up to four more take room while they are being served, or were fetched for a spectator or a gateway.

It uses a stored file only if its log lists that hash, or the world has sealed it. So a snapshot of a history that a recovery gave up goes out of use with its log, whatever is deleted, restored or copied in.
Until the repair, the peer gives the newest that stands, and takes no other. If all four were given up, it answers `given_up`.

### How large the log gets

The *retention* is the log's usual size: `--retention-mib`, 1,024 by default. The log is dropped in *stretches*, each of which runs from one checkpoint to the next. A stretch holds 64 rounds of traffic, and
1 MiB or 512 bytes a member, or else seven minutes of a quiet world. **Leave room on the disk for twice the retention, and the two largest stretches besides.** A game that takes no snapshots can need more, as below.

| The log is | It drops |
|---|---|
| Over its retention | The oldest stretch, once the rest fills seven eighths of the retention. It keeps what follows the newest snapshot, and first drops the stretches with no events, which other peers step over without a gap |
| Over twice its retention | The oldest stretch, whether or not a snapshot covers it. [A burst](960-a-burst-that-outgrows-the-retention.md) goes in parts, once the checkpoint after it is 64 rounds old and the game has taken a snapshot since |

A session takes a snapshot at every 500th position once the log has grown by the state's size, or by 2 MiB if that is less, or by a sixteenth of a state of over 32 MiB. So it writes up to 16 times as much as its log.
It also takes one at each patch, and in a slow world at the first event after a minute for each MiB of that amount.

A folder that a session has used has the file `has-game`. Its log keeps all that follows the newest snapshot, its own or the world's, however large that gets. Delete the file if the world no longer has a game that takes snapshots.

Empty rounds take about 30 MB a day, and never push out an event that no snapshot covers. A round is empty only if nothing at all was published in it, not even a join, a leave or a void parcel.
An empty stretch is kept if the council changed in it, if anything was published in the 97 rounds after it, or if the folder was restored, moved, trusted or repaired in it.
So a log can grow until the disk is full where events or voters trickle in more often than every seven minutes and the game takes no snapshot. Snapshot a slow game often.
