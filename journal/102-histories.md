# 102. Histories

**The problem.** An attack on the owner's recovery found three wrong answers. Each is now a test.

| What happened | Why | Test |
|---|---|---|
| With no liar, after two recoveries, a peer skipped an event quietly or delivered a position twice | The ledger kept only the last recovery, so a peer that the first had overruled was never told, and skipped to a checkpoint | `a_peer_that_the_first_of_two_recoveries_overruled_is_told_and_skips_nothing` |
| One liar fed a returning member the rounds that had been given up | Their proofs are true. The member had been sent the recovery, and dropped it because it had not reached that round | `a_member_that_has_heard_of_a_recovery_takes_no_round_that_it_gave_up_even_after_a_restart` |
| After the prescribed repair, moving `log/` away, `snapshot()` returned the abandoned state | A position was taken for the name of a state, and after a recovery it names two | `a_snapshot_of_a_history_that_a_recovery_gave_up_is_never_handed_out_again`, and `a_game_whose_events_were_given_up_is_told_however_it_resumes`, both on real peers |

All three treat a recovery as news that passes. It is a fact about every round and position from then on.

## What was built

Recoveries form a tree. Each names the history that it goes on from and is named by its date, and the latest stands. PostgreSQL's timelines are the same idea.
One function walks two histories back to where they meet. It decides whether a head may move, whether a checkpoint may be taken, where a repair cuts, and whether a reader may resume.

The losers below were rejected by argument, and not built.

| Question | Chosen | Not chosen |
|---|---|---|
| What names a place for a game | A position and its history: two numbers, which any peer can judge from its recoveries alone | The chain's hash. A peer could judge it only while it retains that round, and could not say how far back to go |
| Games that save a bare position | It is taken to be this folder's, and refused where the folder has cause for doubt | Refusing all past a branch, which would send every survivor's game back although it lost nothing |
| A peer that was overruled | Stops, and one call cuts its log back to the branch | Cutting by itself while it runs. The owner may yet go back to that log, and it may be the only copy |
| Hearing of a recovery | Every heartbeat names the latest, and a peer that was away asks before it replays | Only telling those who are seen to be behind, which a liar outruns |

**The wait.** A peer that has been out of touch for 20 rounds moves its head only once a third of its neighbours know of nothing newer, or it has asked around for another 20.
The first version asked for half. When 35% of a world die, some survivors have lost half of their neighbours by chance, and would wait for nothing.
That is reasoning: we could not show the cost. `sim scenarios/two-losses.toml --peers 100` on seeds 1 and 71, and `region-lost` on 1 and 72, had the same longest stall with half, with a third and with no wait:
1,066, 1,681, 1,263 and 744 ms. None of those stalls is long enough to start the wait.

**What cannot be had.** A peer that hears only a liar cannot learn of a recovery, and takes the given-up rounds. So the promise is that it is told as soon as it hears anyone else.

## The fuzzer

Seeds from 4,000,000 on have an owner who recovers any peer that holds, on both sides of a cut and in histories that were already given up ([simulator.md](../docs/lab.md#the-fuzzer)). All figures are simulated.
It found two faults in the core, which the stories had missed:

- **A refused call was delivered** (seed 4000589). The rest of the world had sealed the call, but its publisher had not heard. A recovery at the publisher voided the parcel, and the call was queued again and then refused as busy.
  The owner later went back to the first history. Such a call now ends as unknown.
- **A peer asked for a repair that could not be made** (6 of the first 491 seeds, such as 4000131). Once overruled, it heard of a still later recovery without the one in between, so it no longer knew its branch. It now runs again until it has fetched that.

Our first judge was wrong three times. It took a repaired peer that had no log left for one that repeats itself. It read a peer's history a moment after each delivery, by when the peer had sometimes stopped.
And it assumed that a game goes back to the branch and no further. That last mistake showed a hole in the library by reading: a log that is cut to before the game's position is not overruled when a later recovery
gives that position up. A repair now puts bare positions in doubt. No test has that case.

Two bugs were planted, and tried on the 250 seeds of up to 8 peers from 4000000 (`scripts/plant-bugs never-overruled later-branch` plants the same):

| Bug | Broke a promise | Stuck |
|---|---|---|
| A peer goes on in a history that was given up | 57 | 43 |
| Of two branches the later is taken | 5 | 18 |

## What falls short

- The simulated games drive the core alone. Bookmarks and the repair of files are tested only by fixed stories on real peers. This family has no liars, and no lost or rolled-back disks.
- A bare position from another peer's folder cannot be judged. Nor can a second reader's, once a new folder has served the first.
- Every peer keeps every recovery for good.
