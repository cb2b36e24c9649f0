# 253. A bookmark resumed among other events

**How it showed.** A lone host restored a backup and trusted it. Its game, which had read "sold the island", went on to read "built on the island".

**The cause.** Trusting a folder begins no new history, and a bookmark had nothing else by which to tell two orders apart.

**The fix.** A bookmark has a checksum: 32 bits of the chain's hash at its position. A stream compares it with the log before it gives anything, and so does `put_snapshot`. Items carry it in every language, and the clients reconnect with it.
A hash of the last event's ID would have been weaker, since a restored host uses the same rounds and sequence numbers again.

**What is open.** A place with no checksum says nothing by which the peer could tell it from one that it has just served. Server-Sent Events had none until [entry 418](418-two-places-with-no-checksum.md). Nor can a peer compare a position that it no longer retains.

**The test.** `a_bookmark_from_after_a_backup…` and `known_issue_a_place_without_its_checksum_resumes_in_a_restored_backups_other_events` in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs).

**The cost.** One more field in `Bookmark`, in items, and in C's options and items, so C programs must be built again. One more read when a stream opens.
