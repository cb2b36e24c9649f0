# 993. A pause, or one round that was fetched again, ended the wait for held rounds

Two faults of [990](990-three-ways-around-a-held-round.md), never released. **Fixed.** All of this is simulated, and beyond the bound: nine seats all have old disks, and a lasting contact lies.

| Story | Cause | What came of it |
|---|---|---|
| The seats drop their friends' rounds, fetch only the first again, and are cut off for 15 s | The wait ended when the head moved | They sealed the rest anew and went `live`. All nine stopped as `diverged` when the cut healed |
| The seats are paused for 31 s while they hold rounds | The 30 s ran out meanwhile, and a tick votes before it delivers | They sent second prevotes in those rounds, which [950](950-seats-that-sealed-anew-what-they-held-back.md) had prevented. No story got a second proof from that |

The first needs backups that have the seats' votes in the round that is fetched again. Otherwise its proof shows them that their logs are old.

**Fix.** [`behind.rs`](../crates/core/src/sync/catchup/behind.rs). A seat remembers the last round that it has held, and waits until its head is there, or for 30 s from when it began to hold rounds at its latest head. A head that moves does not by itself renew the 30 s.
Nor does it vote while it holds a round that is ready to be delivered.

**Tests.** `nor_the_rest_of_those_once_they_have_fetched_the_first_again` and `seats_that_are_paused_while_they_hold_rounds…` in [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs). Both fail without the fix.

**Cost.** Rounds that a seat has held and dropped may be of no history that goes on: the keys of a past council made them, or the owner gave them up. If they reach past the true head, a world that needs that seat before its fence holds for up to 30 s after the seat last held a round.
To do it again takes a proof of the round after the seat's new head. This was read, not run.

**Attacks.** We looked for a wait with no end, and found none. In 20 simulated stories of four rebooted seats with a silent lasting contact, one was behind, and then had its disk frozen, was paused or cut off for 40 s, or the owner recovered the world. All that ran were `live` within 7 s of the fault's end.
By reading, a round that is ready is delivered or dropped in the same tick, unless the head cannot move for another reason: a log that is backed up, or news of a recovery that is still to come. A skip and a repair were only read.

**What is left** is as in 990. A pause also used up the 30 s of a seat that then drops its rounds ([995](995-a-pause-uses-up-the-wait-for-held-rounds.md)).
