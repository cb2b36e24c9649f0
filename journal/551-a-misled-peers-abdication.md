# 551. What a misled peer has signed stops it in the true world

**Fixed for a peer that has no seat.**

**How it showed.** In simulation a liar that was a peer's only root ([213](213-a-made-up-world.md)) led it into a made-up history. There it had been a seat of a council that had ended, and that had the name of the true world's sitting council.
It signed its [abdication](510-an-old-council-goes-on-beside-its-friends.md). Later it was a live guest of the true world, with a new log and the same key. One member showed it that word, and it stopped as `diverged`, also after a restart.

**Cause.** A peer signs for any name in its ledger, and a checkpoint that it took on trust can hold any. The liar needs only the peer's ID. And a peer heeded its word even if it has no seat in that council.
The word works for as long as the council sits, which in a world with one named voter is for good. A misled peer should [at worst count as a forgetful seat](../docs/security.md#what-a-newcomer-trusts).

**Fix.** A peer heeds such a word only if it has a seat in that council, or in the one just before or after it. That costs nothing, since only seats sign one.

**Still open** for a seat that loses its log, is misled, and comes back while the same council sits. These cures were weighed on paper, and none was built. Each lets some fork go on that [510](510-an-old-council-goes-on-beside-its-friends.md) now stops, and that is worse than a needless stop.

| Cure | What it gives up |
|---|---|
| Sign only for a council whose name the peer has computed itself | A seat that skipped to a checkpoint, or lost its log, while that council sat would never sign, though its backups can still vote |
| Bind the word to the log that signed it | The same for a seat that lost its log |
| Bind the word to the council's vote keys, and sign only after checking a proof of theirs, from the third term after a checkpoint on | A seat that skips past the council's end would never sign. This gives up least. It needs a new statement and a note of each skip in the log, and does not help in the test, whose liars hold a quorum of the true keys |

**No design cures the test's case,** in which the liars hold a quorum of the council's vote keys. Take a history in which the council ends and the seat signs that, and one in which it sits on, both with sound proofs.
If the first is true, the second is a fork from backups, and the seat must stop in it. If the second is true, the liars made up the first, and it should not. The seat's log and every message can be the same in both, since the liars can add any evidence that the council could.
Against liars without those keys the third cure would work, at the price of a new format of the log. It has not been built.

**Tests.** `a_guest_that_was_once_misled…` and `known_issue_a_seat_that_was_once_misled…` in [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs).
