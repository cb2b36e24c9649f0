# 551. What a misled peer has signed stops it in the true world

**Fixed for a peer that has no seat.**

**How it showed.** In simulation a liar that was a peer's only root ([213](213-a-made-up-world.md)) led it into a made-up history. There it had been a seat of a council that had ended, and that had the name of the true world's sitting council.
It signed its [abdication](510-an-old-council-goes-on-beside-its-friends.md). Later it was a live guest of the true world, with a new log and the same key. One member showed it that word, and it stopped as `diverged`, also after a restart.

**Cause.** A peer signs for any name in its ledger, and a checkpoint that it took on trust can hold any. The liar needs only the peer's ID. And a peer heeded its word even if it has no seat in that council.
The word works for as long as the council sits, which in a world with one named voter is for good. A misled peer should [at worst count as a forgetful seat](../docs/guarantees.md#what-a-peer-trusts).

**Fix.** A peer heeds such a word only if it has a seat in that council, or in the one just before or after it. That costs nothing, since only seats sign one.

**Still open** for a seat that loses its log, is misled, and comes back while the same council sits. It could sign only for a council whose name it has computed itself, or bind its word to its log. Neither was tried.

**Tests.** `a_guest_that_was_once_misled…` and `known_issue_a_seat_that_was_once_misled…` in [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs).
