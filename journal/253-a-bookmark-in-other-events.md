# 253. A bookmark resumed among other events

**How it showed.** A lone host restored a backup and trusted it. Its game, which had read "sold the island", went on to read "built on the island".

**The cause.** Trusting a folder begins no new history, and a bookmark had nothing else by which to tell two orders apart.

**The fix.** A bookmark has a checksum: 32 bits of the chain's hash at its position. A stream compares it with the log before it gives anything, and so does `put_snapshot`. Items carry it in every language, and the clients reconnect with it.
A hash of the last event's ID would have been weaker, since a restored host uses the same rounds and sequence numbers again.

**A place with no checksum** was first held to be beyond help. Then the host refused one that was past where its log ended when it was trusted, until it had served a reader that far.
That left two wrong answers: once another reader had had the new events, and at any guest, since only the host's folder knew of the trust.

Now the trust is sealed. A peer whose folder was ever trusted adds that position to its hello, and the ledger keeps the least, so it reaches newcomers in checkpoints too. Every peer refuses a later place with no checksum, for good.
It also refuses a checksum that it cannot compare because its log begins just after it. One function judges every route: the library, the bindings, HTTP, `Last-Event-ID` and named cursors.
A stream is not refused the place of a gap that it has itself handed out. A showdown is no reader, and `murmuration tail` with no start reads on from the old end.

| Other cure | Why not |
|---|---|
| Trust begins a new named history | A bare position names none, so the same requests stay alike |
| Trust skips far ahead, and reports a gap | It would tell every game of lost events, even where a folder was only moved, and a game with no snapshot could not go on |
| Take any member's word | One liar could turn readers away for good. So the word counts only from a seat, in a council that bears no liar |
| Let the refusal lapse | Nothing bounds how far the lost run got, or how long a game keeps its save |

[745](745-a-second-restore.md) has since widened that to every position, and to councils that bear liars.

**What was left open.** A snapshot had no checksum, so the position of the last one that a peer handed out was taken bare. A stale reader at that very position passed too: the two sent the same request.
The cure is a checksum in snapshots, in every language, and a refusal of every game that still resumes at a snapshot's bare position. [802](802-a-snapshot-with-no-checksum.md) has since built that.
To exempt only the first stream, or only a place that names no history, would refuse a client that connects again, and still pass some stale readers.

**The tests.** `a_bookmark_from_after_a_backup…`, the three `a_place_without_its_checksum_is_refused…`, `after_a_trusted_start…`, `a_guest_that_skips_the_trusted_start…`, `a_showdown_in_a_trusted_folder…` and
`a_place_without_its_checksum_is_refused_at_the_snapshot_that_another_game_has_loaded` in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs), and the daemon's `tail_shows_the_last_events_of_a_trusted_folder…`.
A test that a trusted folder takes the bare positions that it has served asked for the very request that went wrong, and now asks for its refusal. Its old demands are kept as `known_issue_a_trusted_folder_takes_the_bare_positions_that_it_has_served`.

**The cost.** One more field in `Bookmark`, in items, and in C's options and items, so C programs must be built again. One more read when a stream opens.
Once a seat was started with `--trust-folder`, even after a mere move, a reader that takes a bare position from a receipt, a status or a gap is refused, at every peer and for good. That includes a client that connects again straight after a `lost` gap or a snapshot.
The ledger's encoding is unchanged until such a start is sealed.
