# 253. A bookmark resumed among other events

**How it showed.** A lone host restored a backup and trusted it. Its game, which had read "sold the island", went on to read "built on the island".

**The cause.** Trusting a folder begins no new history, and a bookmark had nothing else by which to tell two orders apart.

**The fix.** A bookmark has a checksum: 32 bits of the chain's hash at its position. A stream compares it with the log before it gives anything, and so does `put_snapshot`. Items carry it in every language, and the clients reconnect with it.
A hash of the last event's ID would have been weaker, since a restored host uses the same rounds and sequence numbers again.

**A place with no checksum** was first held to be beyond help. But the peer knows where its log ended when it was trusted, and how far it has served readers since. A place past both cannot be from this log, and is refused.
That survives restarts until a reader has been served past the old end. Server-Sent Events had no checksum until [entry 418](418-two-places-with-no-checksum.md).

That rule at first took a showdown for a reader. A game that called for its open showdowns at the start thus lifted its own protection, and one that was opened at a receipt's position was refused.
It also refused `murmuration tail` with no start, which now reads on from the old end and prints the last events.

**What is open.** Once another reader has had the new events, such a place is the same request as that reader's. A peer that uses positions again must serve both or refuse both. Nor can it compare a position that it no longer retains.
And a guest that joins afterwards serves such a place at once, since only the host's folder knows of the trust. So no rule at the host can cure this: the trust would have to be sealed, for every peer to refuse or skip those positions.

| Other cure | Why not |
|---|---|
| Trust begins a new named history | A bare position names none, so the same requests stay alike |
| Trust skips far ahead, and reports a gap | It would work if no two restores skipped to the same positions. But positions are sealed state, and one seat's trust would tell every game in the world of lost events, even where a folder was only moved. Not built |
| Refuse every later place with no checksum, for good | Such readers could never resume at that folder again, and nor could any at a gap, which has no checksum. Other peers would still serve them |

**The tests.** `a_bookmark_from_after_a_backup…`, `a_place_without_its_checksum_is_refused…`, `a_showdown_in_a_trusted_folder…`, `known_issue_a_place_without_its_checksum_resumes_in_other_events_that_another_reader_has_had` and `known_issue_a_place_without_its_checksum_resumes_in_other_events_at_a_later_guest` in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs), and the daemon's `tail_shows_the_last_events_of_a_trusted_folder…`.

**The cost.** One more field in `Bookmark`, in items, and in C's options and items, so C programs must be built again. One more read when a stream opens.
After `--trust-folder`, a reader that takes a bare position from a receipt, a status or another peer can be sent back to the old end for nothing. The file `stream` has one more field.
