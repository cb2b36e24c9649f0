# 1500. A check of the tests that had been changed

**Problem.** A fault test's limits, timing, workload and seed may not change. A wrong test is replaced by one as strict, which someone else checks. Between `591e8ab4` and `d01d7866` many were changed, and nobody had checked them.
A model that had written none of the code read every change to a test, scenario or checker that existed at the first commit, and the later changes to those added in between. Where one looked weaker, it put the old form back and ran it.
The limits of [1206](1206-calls-after-a-choked-downlink.md), [1207](1207-limits-that-no-longer-hold.md) and [482](482-followers-that-narrow-a-line.md), `doors-open` and `old_tickets` have entries of their own.

## Weaker, and the system was at fault

| Test | The change | What the old form showed | Now |
|---|---|---|---|
| `disks::beyond_the_bound…` | No proof could reach two of the three peers | Those two stopped first and showed nothing, so the third held, and never said why | Restored. A peer that stops on two proofs first sends its own: to the sender, or to the round's seats. Sending it only to the sender did not cure the story |
| The log's `a_burst_between_two_checkpoints…` | Rounds of 50 events, not 100 | Checkpoints had grown, and the log ended at 16,546 bytes, where 16,384 are allowed. One round took 11,454, and without it less than seven eighths of the retention was left | Restored. A covered segment of over nine eighths of the retention goes anyway. Whoever lacks it is over a whole retention behind |
| Skyreach's `a_restored_snapshot…` | It no longer tried a damaged snapshot | The game had also stopped checking that a loaded state is sound | The check is back, and the test tries made-up coins too |

## Weaker, and the test was at fault

| Test | The change | Now |
|---|---|---|
| `an_outbox_that_is_restored…` | It took `Taken` as well as `Forgotten`, and blamed an early snapshot | That guess was wrong. The snapshot's file was there, the crash came before the log listed it, and the game replayed from 0. The test waits for the seal, and takes only `Forgotten` |
| Skyreach's `churn` | Half of the moves had no receipt to check. Any loaded snapshot counted as proof of a lost gap | A move with a receipt goes at every tick again, and others go through the outbox. A second stream claims every event and sees the gaps |
| `no_call_hangs_after_all_hubs_begin_to_lie` | An expected failure on ten seeds was called fixed on two | **It was not fixed.** Seed 6 had 654 hung calls. It runs all ten seeds again. They pass since `fc16d116`, and which change did that is not known. The margin is thin: `sim --seed 11 --seconds 14` on the same file has 153 |
| `known_issue_a_member_falls_behind…` | Removed, while its row stayed | None of its 900 seeds has a miss now, so the removal was right. The row is gone too |
| The checker's hung calls | With clients, a later try of any accepted call was excused, even a member's | Each try is recorded with its peer, and is judged by that peer's health |
| The checker's order of calls | Clients' events were excused | A client's event must follow its calls that had been accepted before it was made |
| `the_mark_of_a_ticket…when_no_witness_answers` | It no longer lost any answers | Lost for good, they keep the newcomer out, though never misled: by [the rule](1260-trustees-and-handovers.md#the-rule) some peer must agree. The story is back with the same times. Every witness stays mute, and one other member answers in the second half |

## As strict

| Test | Why |
|---|---|
| `councils_hand_over…` | The old form took every draw to differ from all earlier ones, which fair lots fail once in 150 runs. The new one counts the same handovers by the same times, and bears one repeat |
| `a_near_source…` | A demoted link can be drawn as the one far source, so the first form passed by lot. The fourth link is a source only if a near one has lost its place |
| `skyreach::desync` | It retries `busy` while it sets up. On four full cores 2 runs of 6 needed that. Its assertions gained the position |
| `known_issue_players_that_have_quit…` | It is still expected to fail, and now does so after 45 s more |
| The patch tests in Python and Node.js | They wait for the old game to have a state, which their last assertion compares |
| `a_member_returns_on_the_word_of…` | The same member now gets in with no new contacts, 30 s sooner. Where no peer has handovers that way is gone, which [the known issues](../docs/known-issues.md#contacts-that-are-gone) list |
| Stories that gained `withhold_handovers`, or in which a liar may now answer | Each keeps its assertion, in a harder case |
| The ordeal's plant for P23 | It picks a snapshot whose truth is known. The check is the same |
| `stale_contacts = 0` in 19 scenarios and the fuzzer | The default became 2, so this keeps their workloads |
| The simulator's packet sizes, and `a_client_that_never_acknowledges…` | They follow the real transport, whose overhead a test now pins exactly |

`a_hole_is_stepped_over_from_its_last_rounds` had its power cut moved, and passes in its old form, so that is back. The ordeal's P37 would have let a client "leave" once, and no longer does.

## Later changes

| Change | Verdict |
|---|---|
| `doors-open` limits `live_p99`, and the p999 of all calls | As strict on the world. The old p99 counted a game's retries at a peer that was not live. At the low rate of the checks its limit is 1,200 ms, not 1,000 |
| `every_game_migrates…` lets the restarted game load the activation's snapshot | As strict. That is documented, and each game must still meet the patch exactly once |
| `flapping-hubs` became a plain test of six seeds | All 39 of the old form passed once. Six would miss the old fault one time in three |
| [A shorter wait for lasting contacts that have left](1460-lasting-contacts-that-have-left.md) | Liars could forge a departure, by seating a contact's name under a key of their own. That is cured |

## A seat in a fork made others drop the true rounds

`a_seat_that_is_left_alone_in_a_fork…` began to fail, unchanged: five more seats delivered the fork, and stopped. Since [1260](1260-trustees-and-handovers.md) a recheck also asks up to four voters whom nobody has named.
One was the seat in the fork, and it denied the true rounds. At the recheck's timeout any denial dropped them, and the seats then took the rounds that they had helped to seal anew.

| Cure | Timings of the story that pass |
|---|---|
| None. The first guess blamed the sending of both proofs, and took that out | 1 of 5 |
| Fetch again, from peers that are past the window | 1 of 3. The seats had been getting the true rounds anyway |
| **An unnamed voter's denial counts only if that voter is past this peer's window** | 4 of 4 |

## Open

`part_within_a_burst` sets up three stories, and starts again if the log is not cut within 256 rounds. The stories are as strict, but the retry hides a fault: a log is cut only after a segment whose last round has an event,
and a burst may have none. It then stays above twice its retention until later rounds fill seven eighths of that. `known_issue_a_burst_whose_segments_all_end_with_no_event_stays_whole` shows it.

## Changed after that check

`play::timers_fall_between…` had the race of the outbox's test, and failed once in three runs on a busy machine. It stopped the peer as soon as a snapshot was listed, which is before that is confirmed.
It now waits for a second snapshot, which the game stores only once the first is confirmed. It must also load one that is no older than the confirmed one. The cause was found by reading, and a second reading agreed.
