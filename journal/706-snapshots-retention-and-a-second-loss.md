# 706. A snapshot that is too old, a log that grows, and a second loss

All three are open, and none gives a wrong answer. No cure was tried.

| Fault | Cause | What a cure needs | Test |
|---|---|---|---|
| A newcomer has no snapshot to start from | A log keeps what follows the newest snapshot only up to twice its retention. No peer then has the events in between, and only a game can make another snapshot | A way to ask the running games for one | `known_issue_a_newcomer_waits_for_the_next_snapshot…` in [`stories/snapshots.rs`](../crates/core/tests/stories/snapshots.rs) |
| The log outgrows its retention | Empty rounds never push out an event that no snapshot covers, and a stretch with one event is kept whole. Dropping it would lose a slow game's only state | A proof for the empty rounds within a stretch, so that they can be dropped | `known_issue_a_trickle_of_events…` in [the log's tests](../crates/murmuration/src/log/tests/mod.rs) |
| A second loss of 35% may stop a large world | The evicted still count toward the liars borne, so the quorum is larger. [2,048 seats cannot give both](../docs/math.md#after-evictions) that and a risk of 10⁻⁶ | A larger council. A smaller quorum would buy progress with a risk of two orders | `known_issue_a_second_loss…` in [`forecast/council.rs`](../crates/core/src/forecast/council.rs), which computes the chance |
