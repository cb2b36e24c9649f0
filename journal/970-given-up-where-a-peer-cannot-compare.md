# 970. `given_up` from a peer that could not compare

**Fixed in part.** [981](981-a-snapshots-checksum-that-outlasts-it.md) has the rest, and [980](980-streams-that-ended-without-a-word.md) a fault of this fix.

**How it showed.** With real processes, in the ordeal's `moved_saves` on seed 9304, as a breach of P21. A folder was moved and started with `--trust-folder`, and lost nothing. Two kinds of reader gave a true checksum, and were told that all their events were given up.

| The reader's place | Cause | Now |
|---|---|---|
| The position just before the peer's log begins | The log has no checksum there, and [253](253-a-bookmark-in-other-events.md) counted that as one that differs | `checksum_needed`. The reader is refused as before, but is told nothing false |
| A snapshot's, after the peer has dropped that snapshot | [Its checksum](802-a-snapshot-with-no-checksum.md) is made of the snapshot's hash, and looks like that of other events | [981](981-a-snapshots-checksum-that-outlasts-it.md) |

**Tests.** `a_guest_that_skips_the_trusted_start…` and `a_place_at_a_snapshot_that_was_dropped…`, in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs).
The first wanted `given_up` for a made-up checksum at that position. It still wants a refusal there, and now the same one for a true checksum.

**Cures for the rest.** A snapshot's checksum could be marked as such, but every bit of the mark either weakens it or gives some true `given_up` another name. A peer could keep the checksums of the snapshots that it has dropped, which would not help at other peers. Neither was built.

**Cost.** None. A named cursor at such a place could still be moved back, which was [a bug](1001-a-delayed-commit-moves-a-refused-cursor-back.md).

**A test that failed now and then.** `a_snapshot_of_a_trusted_folder_resumes…` stored a second state at the position of a first, which is a desync if the first has been sealed by then. It now takes the second state's checksum from another world.
