# 745. A reader resumed among other events after a second restore, or where liars are borne

Both were left open by [253](253-a-bookmark-in-other-events.md), and both take a place with no checksum.

**A second restore.** A real lone host went back to a short backup and played on, and then to a longer backup of the first run. A game that had read "kept the island" in between went on with the first run's next event.
A trusted folder refused only positions past its own end. But it cannot know whether an earlier backup has run on too, so it can vouch for none. Now it refuses every position but 0, and `Trusted` names no position.

**Where liars are borne,** no seat's word was sealed, so only the trusted folders refused. Now the ledger counts the sitting seats that have said so, and takes their word once they are more than may lie.
With fewer, a position is used again only if liars or unnoticed old disks join them, which is [beyond the bound](470-old-disks-in-a-larger-council.md).

**Tests.** `a_place_without_its_checksum_is_refused_when_a_second_restore…` in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs),
and `every_peer_knows_of_trusted_logs_once_more_seats_than_may_lie_have_them` in the stories' `old_copies.rs`.
Tests that resumed at the trusted end with no checksum made the very request that went wrong. They now read up to there, and expect `stands` to be 0.

**Cost.** After a trusted start, even a mere move, a game that saves no checksum must go back to a snapshot or the beginning. Before, it could still use saves from before the move.
`murmuration tail` with no start then reads the whole log before it prints. With the liars' help, one seat's move has that effect at every peer.

**What was left.** A guest's event could be sealed in the few rounds before the hellos were, and a guest's own peer passed a stale reader in that time. See [902](902-events-before-the-trusted-hello.md).
[802](802-a-snapshot-with-no-checksum.md) has since given that refusal its own error.
