# 483. Strangers at a hole

**How it showed.** In simulation, a member came back to a log with a hole, while ten new keys a second claimed to have history. Two minutes later it had not stepped over the hole.

**The causes.** It asked where a hole ends only once every source had failed or refused, and only the 16 that seemed best. And a voter that had failed once was not asked again until then.

**The fix.** One trusted server's word that it lacks the next round is enough to ask, since such a step loses nothing. Up to 16 trusted servers are asked besides the best. One that has failed still gets [the piece that is needed first](481-strangers-that-stall-a-replay.md).
The first two alone did not cure it.

**Test.** `returning::strangers_cannot_keep_a_member_from_stepping_over_a_hole`.

**The cost.** A peer may step over empty rounds that a follower could have served.

## A skip that loses events

**How it showed.** The same strangers put off such a skip for as long as they kept coming, since a try ended only when every source had failed.

**The fix.** 20 s after a trusted server has said that it lacks the next round, the peer asks all its sources for that at once, so their number no longer matters. If none has delivered it 60 s later, the peer turns to its witnesses,
who must still say that they lack it. It waits 8 minutes if half of the trusted servers have not said so, which is longer than a slow server had before.
Whoever delivers a round stands in for the trusted servers that lack the next.

A time limit alone would lose the events of a friend that never got its turn. Our first version did that too, because it left out the peers that the contact had named while there were links enough.
To admit no new strangers during a try was rejected on paper: a fixed crowd that sends a chunk now and then would make it last for hours.

**Tests.** `strangers_that_claim_to_have_history_cannot_put_off_a_skip` and `strangers_cannot_make_a_member_skip_events_that_an_unknown_friend_has` in [`stories/returning.rs`](../crates/core/tests/stories/returning.rs).

**The cost.** One request to each source, some hundreds at most. A download therefore holds only the chunks that have come. A friend that needs over 60 s for one round is given up, with a `lost` gap.
