# 259. A showdown that stood was called given up

**How it showed.** At a real peer with a new log, in a world that had once been recovered, `commit_reveal` failed while the others got the dice.

**The cause.** The call fixed the history of its start before the peer had heard of any recovery.

**The fix.** A call that has read nothing takes the history that stands. The game's own stream tells it if the start was truly given up. A showdown now also publishes at a peer that cannot vouch for keys, since a second copy changes no tally.

**The test.** `a_showdown_that_was_opened_after_a_recovery…` in [`games/showdowns.rs`](../crates/murmuration/tests/games/showdowns.rs).

**The cost.** None.
