# 575. What followers and strangers could still hold up

Both cost time alone, and both were seen in simulation.

## A restarted follower among a gang

**How it showed.** [436](436-followers-hellos-and-a-restarted-voter.md) spared voters only. A guest made up some 250 followers that said two-faced hellos, and an honest follower that restarted was `catching_up` for over 30 s.

**The cause.** Seats left out all followers' hellos while there were over 128. Nothing tells an honest one from the gang's before the second versions have been fetched.

**The fix.** Followers take turns. In each round the hellos of at most 64 slots are kept, which follow from the round and the size of the roster, so no gang can add to them. A full pool still takes those.
A follower whose hello was left out aims the next at its turn.

**Test.** `a_crowd_of_followers_hellos_does_not_keep_a_restarted_follower_from_publishing` in [`stories/ghosts.rs`](../crates/core/tests/stories/ghosts.rs).

**The cost.** Seats may have to fetch the versions of 64 more hellos in a contested round. The wait grows with the roster: a turn comes every 8 rounds among 500 members, and every 256 among 16,000. Only the first size was tried to the end.

## A member whose voters have all gone

**How it showed.** Among a hundred new keys a second that claimed to have history, such a member was not live after 90 s. Without them it took 5.5 s.

**The cause.** [437](437-strangers-that-claim-to-have-history.md) and [481](481-strangers-that-stall-a-replay.md) prefer the voters of the peer's own roster. Whoever had joined since was a stranger, even its contact.

**The fix.** Contacts and lasting contacts are always trusted servers, and set the aim of a replay when no voter does. Of the trusted, the one that has stalled the fewest pieces in a row is asked.

To trust contacts only while no voter is heard would not do, since one former voter that lies is heard. With such a liar in the test, the member also stayed about 100 rounds behind: each new round was a piece of its own,
strangers stalled them all, and the contact was asked for one at a time. Once another server has stalled, a trusted one is now asked for a whole piece of the usual size.
At first it always was. That changed the timing of runs with no liar, and `mixed-lines` at 30 peers then failed on seed 1, though not on five others: a burst of parcels split one round's first vote, which stopped the world for 1.4 s.
The replay had ended by then, so that may come back with any other timing.

**Test.** `strangers_cannot_stall_the_replay_of_a_member_whose_voters_have_all_gone` in [`stories/crowds.rs`](../crates/core/tests/stories/crowds.rs).

**The cost.** A contact sends more copies. A member that has neither a voter nor a contact left still cannot tell whom to ask.

**It came back** when [early ends](5400-rounds-that-end-early.md) moved the run. The honest server had failed once, so it was given one piece at a time, and a later piece always had that place. The liar was asked for the first piece 14 times in a row.
Once a trusted server has stalled three pieces in a row, each now has one more place, for the first piece alone.
