# 2852. An expiry just after a crash stops a small world

**Found by** an independent model that tested the core, on real daemons, in two runs of two.

**How it shows.** One of three voters crashes, and a second one's certificate expires before the first has been evicted. The third then holds until the crashed one returns.

**Cause.** The ledger dismisses the expired at a milestone, whoever is silent. Leaves and bans [wait for a council that can vote](2413-a-next-council-that-cannot-vote.md), but that wait is a peer's own, and an expiry has no peer behind it.

**Still open.** No cure was built. The ledger could put an expiry off while any voter is accused. That leaves the seconds before the first accusation, and lets an expired voter stay by accusing others, unless the ledger also counts a bound.

**Test.** `known_issue_an_expiry_just_after_a_crash…` in [`dates.rs`](../crates/core/tests/stories/dates.rs).
