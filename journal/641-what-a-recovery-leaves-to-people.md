# 641. What a recovery leaves to people

**Open.** Three faults that were known from reading now have tests, all simulated, in [`stories/owner.rs`](../crates/core/tests/stories/owner.rs). Each peer says what is wrong, and none gives a wrong answer.

**A recovery that the owner has thought better of** stops the larger part of the world whenever a peer of the smaller turns up: `known_issue_a_recovery_that_the_owner_has_thought_better_of…`.
It cannot expire. The peer that countersigns it goes on and accepts events, and the larger part cannot tell one that has since stopped for good from one that still runs behind a cut. If it ignored an old recovery, two worlds would go on.
The owner takes a recovery back with a later one, which a peer that was overruled can countersign.

**A peer that sealed only empty rounds past a recovery** stops, though it lost no event: `known_issue_a_peer_that_sealed_only_empty_rounds…`.
Those rounds took world time, so its game may have had wake-ups and showdown results in them, and must be told. Its log must be cut too, which only a repair does. A repair at the next start would spare one step. Not built.

**A recovery that left out most lasting contacts** leaves nobody whose word a skip can take: `known_issue_nobody_joins_after_a_recovery…`.
The recovery names one peer, but to believe that peer's checkpoints would make it a root of trust for good, where the owner chose a majority of a list. So the owner hands out the checkpoint.

[1263](1263-a-minute-for-lasting-contacts.md) has since cured the third.
