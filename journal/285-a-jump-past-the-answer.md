# 285. A jump past the time to answer

**How it showed.** In simulation, one of three friends lost its line for under 2 s as another quit, and was evicted in 19 of 32 timings.

**The cause.** The leaver accused it, and then had clocks jump. The 32 rounds for an answer passed in a moment, and counted all the same.

**The fix.** Nobody is evicted until 32 rounds after a jump. **Test:** `a_friend_whose_line_drops_for_a_moment_can_play_on_after_the_others_have_quit`.

**The cost.** Friends who keep leaving put off the eviction of a dead one, by some seconds each.
