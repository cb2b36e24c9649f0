# 8005. One early end made a sampled council sit two terms longer

**How it showed.** [Ledger version 4](8000-rules-that-changed-under-one-number.md) drew other lots, and the story `councils_hand_over_and_a_peer_that_was_away_follows_the_handovers` failed. It asks for a new council every ten seconds. In all of nine other worlds that we tried, one came every 10.5 s. The story had passed only where its dead peer sat in the first council, whose eviction counted as a handover.

**The cause.** Rounds that end early take nothing from an epoch or from the successors' warm-up, and both are checked only at the end of a term. So a single early end put each off by a whole term, and an epoch of 64 rounds lasted 128 in place of 96.

**The fix.** From version 4, a world with more candidates than seats rounds that age to the nearest term. Worlds with no early ends are unchanged. Successors may now warm up for 48 periods in place of 64, but only among at most 48 members, who are all linked already. The story is unchanged.
