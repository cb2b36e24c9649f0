# 7501. A former member publishes as soon as its return is sealed

**The problem.** A returning player took 4.2 to 5.0 s from its start to its first outcome, where 3 s are required. Its state was current after 1.4 to 2.5 s. [5600](5600-leaping-to-a-snapshot.md) blamed the fence, which takes 32 rounds.

**That was half of the cause.** The player had left, so it also had to join again, and a join takes effect 32 rounds after it is sealed. The two waits overlap exactly. Removing either alone gains nothing.

## What each wait protects

| Wait | Protects against | Needed by a peer that was off the roster? |
|---|---|---|
| The fence, for votes | An earlier run's votes in the open rounds, which an old disk has forgotten | It has no seat for 33 rounds or more, so this costs nothing. It is unchanged |
| The fence, for parcels | Two parcels under one name, which count as equivocation. An earlier run's parcel that follows on a new one's sequence number, out of order. A retry of a key whose first event is still in flight | No, as argued below |
| The two terms after a skip | A false checkpoint with true anchors, under which a parcel would count in a history that its signer does not see | Yes, and it is kept. A leap's checkpoint is 64 rounds old, so it costs nothing |
| The roster's window | Peers that disagree on who holds a slot in an open round | Only if they could disagree on *who*. Not knowing yet costs time alone |

**The argument.** Let round R hold this run's nonce, and make a new entry for its key. No earlier run saw R sealed, so none saw that entry. Any older entry had ended before R, and its end was fixed at least 33 rounds before it came.
A peer signs only for open rounds in which its roster lists it, so no earlier run signed for a round after R. None of this reads the log, so it holds for an old, a restored or a copied one.
If an earlier run's application made the entry, this run's nonce is in a later round, and it waits the whole window.

The slot was free in R, and its last holder's end was known to every peer that has a later round open. So each peer takes a parcel of that slot either for the right author's or for nobody's. In the second case it drops it, blames no link, and fetches it once it has R.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Apply sooner, during the replay | 32 rounds are 3.2 s by themselves |
| Trust a log that says it stopped cleanly, or a watermark | A restored disk says the same, a reboot loses the watermark, and the roster's wait would stay |
| End the 32 rounds early | Only in worlds of up to 48, and a newcomer sets the tempo to zero so that it can catch up |
| Send the first moves as a client's, through a neighbour | A second table of keys and a second order for one player's events |
| Let every join take effect at once | A newcomer needs those seconds for its state and its links, waves of joins are paced by them, and stored worlds would replay differently |
| **A new change, `Return`, which a former member asks for after a start** | Chosen. It is a join with a wait of one round, in ledger version 3 |

A sponsor that swaps the one for the other changes only when the peer is active, since the fence reads the ledger and not the request.

**A trap.** An application is valid for 64 rounds because joining and leaving take a window each. A peer that returned and left at once could have been put back by a replay of its application, after it had erased its vote key.
So it changes nothing in its own entry before its fence, as before. The price is that a voter that quits at once after its return takes long to go: 7.6 and 7.9 s in two runs, where one that has said `Ready` takes 1.5 s. It has no seat, so it can be killed.

## Measurements

`bench/join.py` at a million events, on real daemons and 32 quiet cores of an AMD EPYC, in release builds with no link-time optimisation. The commits ran in turn, three times each. [7503](7503-a-live-world.md) has the final figures.

| Returning player (s) | `82cbe12b` | `ae4e5466` |
|---|---|---|
| It has missed 900,000 events | 5.0; 5.0; 5.0 | 2.3; 2.2; 2.6 |
| It has missed 100,000 | 4.5; 4.2; 4.4 | 1.9; 2.2; 2.2 |

The state is now what it waits for. In the dev profile, on cores with several other programs waiting for each, two runs took 3.0 and 4.3 s, of which the state took 2.9 and 4.3.

**What it costs a large world.** One simulated run each, of 200 peers with aggregators, 200 events a second spread evenly, and 60% of the peers restarting each minute after 12 to 20 s. That is 24 times the returns of the reference workload.

| | Before | After |
|---|---|---|
| Calls refused, of 8,973 | 226 | 132 |
| p99 of calls that found their peer live (ms) | 666 | 667 |
| The slowest of those | 1,009 | 1,437 |
| p99 of all accepted calls | 802 | 924 |
| Misses, and the longest stall (ms) | 0, 545 | 0, 545 |

Calls that were refused are now accepted, and they are among the slowest. Probably the peer has yet to measure its aggregators then, which was not traced.

## What was checked

- The search of restarts now has each run publish, and checks that none may do so for an earlier run's rounds or for terms on trust. Two planted bugs are for that check.
- [`returns.rs`](../crates/core/tests/stories/returns.rs) has a player retry keyed calls without a pause while it is killed and restarted from its own, an old or an empty disk. Each event comes once and in order. Another story has six of 70 peers lag behind the return.
- A real daemon is killed at random while it leaps and returns, in [`returning.rs`](../crates/cli/tests/daemon/returning.rs).
- The fuzzer ran 279 fresh seeds of every family from 700 on, and 150 with old disks from 7500 on, among up to 30 peers at `951a5716`. None broke a promise within the bound.
  One world was stuck (old disks, 7609), one left a newcomer out (7549) and three were late. All five end the same way at `82cbe12b`. How many of the seeds had a return was not counted.
- Not run: the two planted bugs, the larger searches of restarts, and `long_search_of_returns_under_kills` to its end. That had not failed after six minutes.

**What stays.** A peer that is still on the roster, as just after a crash, waits its 32 rounds. Its earlier run's parcels may be in flight, and only the window shows that they are not. So does a peer with an empty or a recognised copy of its log.
A cheater that keeps leaving and returning can hand the aggregators a parcel that only some of them know to be a member's. That should cost one contested round for each return, and was not run.
