# 5700. Cursors of other histories, and two stored files

## A cursor that the game will never reach

A cursor had a count, a position and a checksum of the news. That left two readers untold.

- After a rescue from position 0, new rules could give the very same news and another state. A reader that had been disconnected resumed as if nothing had happened.
- After a recovery, a cursor from the longer history that was given up looked like one that the peer had yet to reach. In a quiet world its reader had only heartbeats.

| Option | Verdict |
|---|---|
| Send `loaded` at every resumption | Rejected. Each reconnection would read the whole state again, and an exporter would still not learn that its rows came from other rules |
| A time limit for a cursor that is ahead | Rejected. A peer that lags would raise false gaps |
| The activation's serial number in the checksum | Rejected. A rescue that fails changes that number and nothing else, and would end every exporter |
| The module's hash in the checksum, and the position's history in the cursor | Chosen |

A game that has caught up now refuses a cursor that is ahead of it if that has the same count, an earlier position or an earlier history, or if its peer knows that the place was given up.
The last of those needs no event in the new history. A client has only the first three, so it is told at the first event after a recovery.

The tests are `an_exporter_that_was_away_…` in `crates/game/src/tests/patches.rs`, `an_exporter_of_given_up_news…` in `crates/game/tests/sessions/faults.rs`, and the end of `a_move_has_one_turn_and_news_resumes…` among the daemon's.

## An outbox's first line

Damage there stopped the game with an error. Each entry has its own checksum and both formats share their entries, so the line is needed only to refuse a later format.
Any other first line now counts as damage, which costs the entries that it hits, and a copy is set aside. A later format is refused with advice.

## A skipped field

Release 427adc4f wrote a Rust state in postcard, which has no names, and never tried to read it back ([2604](2604-a-snapshot-that-changed-a-rust-state.md)).

With `skip_deserializing` the bytes are whole, and the reader shifted them: `shown: 4, health: 100` loaded with a health of 4. The host now marks a state of the first edition,
and the module refuses one that does not take as many bytes when it is written again. The owner leaves the attribute out, and every field comes across.
Comparing the bytes themselves would refuse any `HashMap`. Allowing for a last field that is never read, as checked snapshots need, would take `shown: 0, health: 100` for a health of 0.

With `skip_serializing_if` there is no cure. `rent: None, level: 1, sales: [7, 1, 5]` and `rent: Some(3), level: 7, sales: [5]` have the same bytes, and that release itself loads the second after a restart.
The expected failure is `known_issue_a_skipped_field_that_release_427adc4f_saved_loads_as_it_was`.
