# 950. Seats sealed anew the rounds that they were holding back

A hole between [860](860-rounds-that-were-sealed-anew.md) and [861](861-members-that-asked-no-witness.md), never released. **This fixed one way to it. [990](990-three-ways-around-a-held-round.md) found three more, and replaced the fix.** All of this is simulated.

**How it showed.** Nine seats were rebooted with old disks, beside thirteen later friends who reached them in time. With no lasting contacts, or with ones that answered, all nine caught up.
With a lasting contact that was gone, six stopped as `diverged`. None had delivered an event of the fork.

**Cause.** A rebooted seat votes before its fence once its head has stood still for 2.5 s. A recheck holds fetched rounds back for 3 s if the witnesses are silent.
So the seats took their own wait for a stall, and voted in rounds whose proofs they had.

**Fix.** Such a seat saw no new stall while it held rounds back. It still voted if it had seen a stall before, if it dropped the rounds, or if the other of two seats waited for it.

**Test.** `nine_seats_do_not_seal_anew_the_rounds_that_they_hold_for_a_silent_witness` in [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs). It fails without the fix.

**Cost.** A rebooted seat that is behind, and whose vote the world needs, casts it after its recheck and not during it. That was not measured. A recheck gives up after 3 s of silence, or 20 s of too little progress.
