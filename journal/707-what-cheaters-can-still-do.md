# 707. What cheaters can still do

[92](92-attacking-catch-up-and-evictions.md#what-is-left), [99](99-attacking-the-council.md#what-is-left) and [security.md](../docs/security.md) admitted these, mostly from reading. Each was checked against the code.

**Open.** None changes what is delivered once it is sealed.

| Fault | What a cure needs | Test |
|---|---|---|
| A cheater sees a bid, and gets in ahead | Payloads that are encrypted until their round is sealed. A game can do that itself, by commit and reveal | `known_issue_a_cheater_that_has_seen_a_bid…` in [`stories/signatures.rs`](../crates/core/tests/stories/signatures.rs) |
| A flood on 848 seats stops a world of 10,000 | Seats that are secret until they vote, and new ones for each step, as in Algorand. The same would keep anyone from choosing f + 1 seats to break into | `known_issue_a_flood_on_chosen_seats…` in [`forecast/council.rs`](../crates/forecast/src/council.rs), which computes the number |
| Two cheaters have a world throttled, with one parcel a round each | To go by the bytes that have come, and not by what a parcel's index claims. But in a true flood most never come | `known_issue_two_cheaters…` in [`stories/gangs.rs`](../crates/core/tests/stories/gangs.rs) |
| Liars grind the lot for suggesters | A beacon | `known_issue_whoever_publishes_last_in_a_term…` in [`suggestion.rs`](../crates/core/src/council/suggestion.rs) |
| A server that drips true rounds keeps a peer from skipping | A limit on how slow a server may be. An honest one on a bad line looks the same, so that would lose events that are retained | `known_issue_a_server_that_drips…` in [`stories/sources.rs`](../crates/core/tests/stories/sources.rs) |

**Two cures for the throttle were tried, and dropped.** Both ended it in the test. Each was simulated with `sim scenarios/cheaters.toml --cheat flood_events --peers 400 --seconds 8 --seed 1`.

| A round counts as holding | Calls accepted | Hung | Misses | p99 (ms) |
|---|---|---|---|---|
| What its parcels claim, as now | All | 0 | 0 | 2,334 |
| Only the bytes that have come | 31% | 2,429 | 333 | 9,355 |
| What they claim, up to eight times those bytes | All | 0 | 0 | 2,334 |

The first fails in a true flood. The second does no harm here, but is no cure: the cheaters need only fill an eighth of a round, and in a busy world honest publishers do that for them.

**No design cures the dripping server and keeps what is retained.** An honest server on a line that is slow enough sends the same messages at the same times, so a peer must skip past both or past neither.
To skip would make a slow line cost events, where it may only cost time.

No cure was tried for the other three.

**Cured earlier.**

| Fault | Test |
|---|---|
| Four liars fill a server's 16 objects | `strangers_that_keep_ordering_history_cannot_keep_a_member_from_getting_its_own` |
| Liars take all 128 places for guests | `one_holder_of_the_invite_cannot_take_every_place_for_newcomers` |
| Calls hang in a patient flood | The lab's row for `known/flooders` |

**Limits.**

- **A patient flood is never suspended.** It publishes no more than its fair share and what others leave unused, just as busy honest players would. Any rule that suspends it suspends them.
- **A peer that has replayed but never joined trusts its contacts.** Its roster came from those contacts, so it is no better a root. [The guarantees](../docs/guarantees.md#when-an-assumption-fails) have the case in which they lie, under 213.
- **Suggestions count against no publisher's limit.** A limit could then silence the one suggester that a round needs. Only those that the lot has drawn may send one, for attempts that have begun, and a pool keeps two versions of each part.
