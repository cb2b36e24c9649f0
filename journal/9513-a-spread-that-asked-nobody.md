# 9513. A module counted as spread although nobody had been asked

**Found by** [the test of a barred peer's calls](9502-a-barred-peers-open-calls.md), which failed once: its call to spread a module that nobody had succeeded.

**Cause.** The sample of voters took four draws for each voter. Among two, all eight could fall on the spreader itself, which then was a majority of one. A patch could thus be activated with its only copy at the owner's peer.

**Fix.** With up to 32 other voters, it asks them all.

**Test.** `a_spread_among_two_is_never_confirmed_without_the_other`.
