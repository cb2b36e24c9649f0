# 250. A new log served a bare position from a recovery that lost

**How it showed.** A game had read to position 3 after a recovery that a later one gave up. Its peer joined again with a new log, and served it event 4 of the other history.

**The cause.** A new log doubted bare positions only past the branches that it knew. Peers do not pass on recoveries that lost.

**The fix.** Once it knows of any recovery, a log in doubt refuses every bare position but 0 and a snapshot's.

**The test.** `a_new_log_refuses_a_bare_position…` in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs). `a_game_whose_events_were_given_up…` there expected such a log to say that position 1 stands, which it cannot know. It now expects 0.

**The cost.** A game that saves no history goes back further than it must.
