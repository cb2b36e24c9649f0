# A game was told a time that was on no disk

**Found by** an independent model that tested the promises which nobody had checked, on real daemons.

**How it showed.** A follower told its game the time 51,300, and was killed and started again. After a recovery, the next event had the time 33,000, with no gap or error.

**Cause.** A peer that casts no vote kept empty rounds in memory until they filled a page, and told their time all the same.

**Fix.** Once a stream asks for the time, the log syncs what it holds, and from then on syncs each round before it is delivered.

**Cost.** In a quiet world such a follower syncs with each batch of empty rounds, as a voter does.

**Limit.** A place holds no time. A reader that goes on at another peer, or at one whose log was lost, is still not told of a wake-up that a recovery gave up.

**Test.** `a_follower_that_is_killed_still_has_the_rounds_whose_time_it_has_told`.
