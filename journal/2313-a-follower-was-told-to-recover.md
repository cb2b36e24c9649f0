# The status advised a recovery where dropping a flag would do

**Found by** an independent model that tested small worlds, on real daemons.

**How it showed.** A seat came back with `--follow-only`, and the status said that only the owner's recovery could reopen the world.

**Cause.** A roll call's answer does not tell a lost vote key from one that is not loaded.

**Fix.** Every peer's status first advises starting such seats with their keys. To vote against the player's wish would have ended the hold too, but the flag is a promise that the peer casts no vote.

**Test.** `roll_calls::a_seat_that_comes_back_as_a_follower_is_told_to_vote_again`.
