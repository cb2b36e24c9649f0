# 2858. Newcomers with different sponsors can still stop a world that has dead voters

**Found by** an independent model that tested the fixes to bans, joins and recoveries, on real daemons, in three runs of six.

**How it shows.** Three of seven voters crash, and three newcomers join 2 s later. The quorum rises to five, and the world holds.

**The likely cause,** from reading: [a sponsor](2414-a-newcomer-that-raises-the-quorum.md) counts only the applications that it has published itself.

**Still open.** No cure has been tried. A sponsor could also count the applications in open rounds.

**Test.** `known_issue_newcomers_with_different_sponsors…` in [`next_councils.rs`](../crates/core/tests/stories/next_councils.rs).
