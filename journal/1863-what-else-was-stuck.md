# 1863. A weak seat, hidden contacts and empty rounds past a recovery

**The aim** was 13 known issues that are stuck until a person acts. **It was missed:** of 20, two are gone, and three are much narrower. Two of those three are in [1861](1861-a-relay-that-hands-out-everything.md) and [1862](1862-a-date-that-takes-two-words.md).

## A seat whose line was full of heartbeats

[843](843-lines-that-cannot-carry-the-votes.md) blamed its votes. So we first excused such a seat from sending sums, and every run stayed exactly as it was.
But with rounds of 20 ms, a heartbeat in every other round to 19 links takes 0.28 Mbit/s, and to 41 links 0.6. Its own parcels then missed their rounds.
A peer whose slow heartbeats would take over a fifth of its line now sends only slow ones, and up to eight rounds apart. Merely lengthening the pause did nothing, since a small world has no slow links.

| Simulated | Before | After |
|---|---|---|
| 1 Mbit/s among 42 seats, seed 1: its four calls from the fourth second on | None accepted, 3 hung | All accepted |
| The same: p99 of its deliveries | 379 ms | 103 ms |
| `known/weak-seat`, with 0.3 Mbit/s: seeds that recover | Seed 6 was stuck | 24 of 24 |

On 0.3 Mbit/s, which is under a third of the slowest line that we serve, most calls are still refused while the load lasts. Seed 2332015 had come to recover even before this change.
The test is `a_seat_on_the_slowest_line_publishes_among_42_with_short_rounds`.

## Contacts with no relay

In the seeds of [845](845-a-search-of-every-family.md) the contacts came from peers that had only just started. Such a peer's ticket named nobody else. It now also names those that its issuer was given, and members with no relay come last.
`the_ticket_of_a_guest_that_has_not_joined_yet_leads_to_the_world_without_it` shows that with real peers.
The simulator has no such tickets, and now adds those contacts where no running one can be reached. So **`a_newcomer_joins_through_contacts_that_had_no_relay` passes because the model changed** to follow the library.
A bare contact with a private address, copied by hand, still leads nowhere, like any wrong address.

## Empty rounds past a recovery

[1264](1264-what-is-still-stuck.md) turned a repair without a person down, because a game may have had a wake-up in those rounds. The folder now has the file `timed` before any reader is told of time, and an upgraded folder gets it too.
A run that tells nobody the time removes it once an event has followed. Without that file the daemon repairs its peer and starts it again, at the same addresses. A session of the game layer always did.
A place that names its round would be exact, but programs that saved today's places would not be told. The tests are the last two of [`daemon/owner.rs`](../crates/cli/tests/daemon/owner.rs).

## What was looked at again, and stays

| Row | Idea | Why not |
|---|---|---|
| A snapshot older than every log | Keep the log back to it | That trades this row for a full disk. Asking games for one helps only those that are written for it |
| A log with no snapshots | Keep one proof for each run of empty rounds | It takes segments that are rewritten, and a replay across rounds with no proof. It is the one to try next |
| A burst in a tiny retention | More checkpoints | A seat that skips needs 64 rounds, whatever they weigh |
| A founder that dies early | Say `live` only once seated | The world would hold just the same |
| A recovery that the owner regrets | Repair unasked | That would drop the larger part's events before the owner can choose it |
| Contacts that are each other | Leave out a witness that has not joined | One liar among three contacts would then decide |

What is still open has an expected failure, `known_issue_a_peer_that_sealed_only_empty_rounds_past_a_recovery_stops`.
