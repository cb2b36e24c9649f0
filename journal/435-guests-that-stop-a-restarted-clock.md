# 435. Guests stopped the clocks of restarted voters

**How it showed.** In simulation, guests whose heartbeats said that their clocks stood still kept a world holding after a restart, for as long as they lied. It took as many guests as voters,
and the restart of a founder that was alone, one voter of two, or all three of three. A host that the world names as its only voter was not affected.

**The cause.** [Followers have no say in a voter's clock](291-followers-with-a-say.md), except until its hello is sealed, since its log may be old. They held that clock back, so no round ended, and no hello was sealed.

**The fix.** A follower's clock that is behind the peer's own counts as level with it. Followers can still show a peer that it is behind.

**Test.** `guests_whose_clocks_stand_still_cannot_keep_restarted_voters_from_resuming`. Fifteen kinds of false heartbeat were tried, in worlds of one to three voters, with restarts and a newcomer.
The only other that stopped a world was a false head, which is a known issue for a lone founder.

**The cost.** A restarted peer whose clock is ahead, and that hears more followers than voters, is put right only once its hello is sealed.
