# 990. Seats still sealed anew rounds whose proofs they had seen

What [950](950-seats-that-sealed-anew-what-they-held-back.md) left, never released. **Fixed, for 30 s after a seat has seen the proof.** All of this is simulated.

**How it showed.** Seats were rebooted with old disks. Their later friends served them the true rounds, which they held back for their lasting contacts. They then voted in those rounds all the same, in three ways.

| Story | Cause | What came of it |
|---|---|---|
| Of three lasting contacts two are gone, and the third denies the rounds | A seat that dropped its rounds had long stood still, so it saw a stall at once | Nine seats stopped as `diverged` |
| Eight seats have begun to vote when the rounds come. The ninth starts later, and no friend reaches it | A seat that had seen a stall went on voting while it held rounds | The ninth delivered rounds of a second history |
| One of two seats is resumed with its old memory, and says that it waits | The other then votes with no stall | The first delivered an event at a position that was taken |

The last also takes a backup from the one term in which a larger council is fixed and does not yet sit, since a pair rechecks at no other time, and an abdication that is lost.

**Cause.** 950 only kept a seat from seeing a new stall while it held a round.

**Fix.** [`behind.rs`](../crates/core/src/sync/catchup/behind.rs). Once a seat whose log may be old has held the round after its head, it casts no vote before its fence until the head moves, or for 30 s ([993](993-two-more-ways-around-a-held-round.md) mends both ends). That now goes for a blank log too, and for councils of 49 to 64.

| Other cure, not built | Why not |
|---|---|
| No vote until that round is delivered | A liar that alone has a proof could show it once, and hold the world for good |
| Count the stall from the end of each recheck | A recheck can last 20 s and begins again after 30, so a liar could leave the seats next to no time to vote |
| Forget the stall, and keep no second flag | [860](860-rounds-that-were-sealed-anew.md) needs it, to note the rounds that votes which were already sent go on to seal |

**Tests.** In [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs): `nor_rounds_that_they_have_dropped…`, `seats_that_have_begun_to_vote_anew_break_off…`, `one_of_two_seats_does_not_seal_anew…`, and for the end of the wait `rounds_that_nobody_serves_again…`. All fail without the fix.

**Cost.** A world that needs such a seat holds for up to 30 s if the seat drops a round and nobody serves it again. A liar can cause that once for each round before the fence of which it alone has the proof.

**What is left.** Votes that were sent before the proof came still count. And seats that drop the rounds, and cannot fetch them again for 30 s, go on as if no friend had reached them. They then stop as in 860. A pause no longer counts toward the 30 s ([995](995-a-pause-uses-up-the-wait-for-held-rounds.md)).

[4003](4003-no-vote-against-a-proof.md) takes up what this leaves open.
