# 2858. Newcomers with different sponsors stop a world that has dead voters

**Found by** an independent model that tested the fixes to bans, joins and recoveries, on real daemons, in three runs of six.

**How it showed.** Three of seven voters crashed, and three newcomers joined 2 s later. The quorum rose to five, and the world held.

**Cause.** [A sponsor](2414-a-newcomer-that-raises-the-quorum.md) counted only the applications that it had published itself, and no one of the three raised the quorum.

**Fix.** A sponsor supposes that every other running voter has as many applications as it has, up to 48 in all. The sponsor that has the most has then allowed for them all.
To count the applications in open rounds was rejected on paper: two sponsors that publish in the same round would still miss each other's.

**Safety.** Only the holding of applications changes, and its bound of 250 rounds stays.

**Cost.** While nearly half of the seats are dead, a join may wait for their eviction although it alone would do no harm: with 10% liars, from seven voters on. More joins wait for the next heartbeats.
On real daemons the three newcomers were live after 12 and 14 s, where they had been after 4 s.

**What is left,** from reading. Followers sponsor a newcomer that hears no voter, and nobody allows for those applications.

**Test.** `newcomers_with_different_sponsors…` in [`next_councils.rs`](../crates/core/tests/stories/next_councils.rs), which was the expected failure. On real daemons, with joins 0.2 and 2 s after the crash, the world held in both runs before the fix and in neither after it.
