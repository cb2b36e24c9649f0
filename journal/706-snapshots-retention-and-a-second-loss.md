# 706. A snapshot that is too old, a log that grows, and a second loss

All three are open, and none gives a wrong answer.

| Fault | Cause | What a cure needs | Test |
|---|---|---|---|
| A newcomer has no snapshot to start from | A log keeps what follows the newest snapshot only up to twice its retention. No peer then has the events in between, and only a game can make another snapshot | A way to ask the running games for one | `known_issue_a_newcomer_waits_for_the_next_snapshot…` in [`stories/snapshots.rs`](../crates/core/tests/stories/snapshots.rs) |
| The log outgrows its retention | Empty rounds never push out an event that no snapshot covers, and a stretch with one event is kept whole. Dropping it would lose a slow game's only state | A proof for the empty rounds within a stretch, so that they can be dropped | `known_issue_a_trickle_of_events…` in [the log's tests](../crates/murmuration/src/log/tests/mod.rs) |
| A second loss of 35% may stop a large world | The evicted still count toward the liars borne, so the quorum is larger. [2,048 seats cannot give both](../docs/math.md#after-evictions) that and a risk of 10⁻⁶ | A larger council. A smaller quorum would buy progress with a risk of two orders | `known_issue_a_second_loss…` in [`forecast/council.rs`](../crates/forecast/src/council.rs), which computes the chance |

**No peer can cure the first.** The state after the dropped events is then in the memory of running games and nowhere else: no disk has it, or the events that lead to it, and a peer cannot compute a game's state.
So either a log keeps all that follows the newest snapshot, which has no bound while the game takes none, or a game takes another. A way to ask for one would be a new duty of every game, since all must take it at one position.

**A cure for the second was tried, and dropped.** It let a log of three times its retention drop its oldest stretch, whatever that held. The log then stayed within that bound, but lost events that no snapshot covered, and
`empty_rounds_between_events_push_out_only_those_that_a_snapshot_covers` failed. All peers would drop them at about the same time, so nobody could join a slow game again. A full disk stops a peer and loses nothing, which is the lesser harm.
Dropping only the empty rounds within a stretch was not built. It takes segments that are rewritten, and a replay that crosses rounds with no proofs. It would only slow the growth, since the events themselves must stay.

No cure was tried for the third.

**No rule can give the second a bound.** Events may be any bytes, and with no snapshot they are the only state on any disk. After more of them than the bound, a log has either passed it or lost some. Only the empty rounds between them could go.
