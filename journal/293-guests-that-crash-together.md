# 293. Guests that crash together

**How it showed.** A host's four guests crashed, and were all listed ten minutes later. After twenty had, a new guest was `live` and had 0 of 60 calls accepted. Both were simulated, and the first was seen with real processes.

**The cause.** Eviction took a quarter of the neighbours, dead ones included, and a peer steered its clock only if a third of them answered.

**The fix.** Over a quarter of the voters among a follower's neighbours are enough. So a voter evicts the dead beside it on the rings, and then the next. A follower whose neighbours are mostly silent [goes by voters](291-followers-with-a-say.md).

**Tests.** `stories/ghosts.rs`. **The cost.** A lying voter that is a follower's only such neighbour can make it say hello now and then.
