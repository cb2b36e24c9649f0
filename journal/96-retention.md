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
