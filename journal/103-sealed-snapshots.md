# Sealing snapshot hashes

An attack gave a game a false snapshot with three liars among thirty members, and no cut. A peer asked 32 members what they held, and
believed a hash that more of them named than the roster bore liars ([46](46-snapshots.md)). The liars asked to leave. That shrank the roster from
which the threshold was computed, and they still answered. The count and its bound were taken from two different sets of peers.

A second fault had the same root: the survey waited for answers, so `snapshot()` hung while the world held.

## Options

| Option | |
|---|---|
| Keep the survey, and count the leavers in its threshold | Cures this attack. It stays a second kind of trust beside the council's, with its own assumption: that a tenth of *all* members lie at most. No game learns that its own state is wrong |
| Every member publishes its hash | 46 turned this down: five seconds of the whole stream for each snapshot at 10,000 peers, by calculation |
| **Seats report in the order until a hash leads** | Kept. The count and f belong to one council. Every peer holds the result, so the same comparison detects a desync |

The first two were not built for this entry. [The guide](../docs/snapshots.md#how-a-hash-is-sealed) has the rule and its argument. 46 was wrong to say that
the chain cannot vouch. It overlooked that f + 1 reports are enough, so that most peers need send none.

Four details each answer a way to break the plain rule "f + 1 reports seal a hash":

- **Reports go with the seat.** Otherwise the liars of successive councils add up.
- **One report for each seat.** A table of positions would let liars fill it, or push the honest position out.
- **A leader waits for a window,** unless most seats report it. Where f is 0, the first games to report would otherwise decide.
- **A floor of two or three.** f + 1 is 1 in a world of friends, where one game's bug would become the world's state. The floor drops to one only if
  every other seat says that it is waiting for a snapshot. Without that exception a lone host could never give a guest one.

## Measured

The story `three_liars_in_thirty_cannot_give_a_game_a_false_snapshot_even_as_they_leave` is the attack. It fails if f reports suffice in place of f + 1.

Simulated, with a snapshot every 10 s, so five or six in a run:

    murmuration-lab sim scenarios/login-wave.toml --peers N --rate 200 --seed K --snapshot-every 2000

| Peers | Seed | Snapshots | Reports | p99 (ms) | Upload (kbit/s) |
|---|---|---|---|---|---|
| 200 | 9101 | off | 0 | 744 | 1,345 |
| 200 | 9101 | on | 304 | 747 | 1,351 |
| 200 | 9102 | on | 327 | 780 | 1,361 |

That is under three times f + 1 for each snapshot. The rest are the reports that were under way when a hash took the lead.

Eight reports a round is a calculation and was not tuned. It is 4% of the reference workload's events while it lasts, and the 17% of 2,048 seats
that a hash needs then report in about 5 s. No run of that size was made.

## What it cost

The core did not shrink: 429 lines came and 418 went, without tests. The survey and the second manifest are gone, and checkpoints and snapshots share one assembly.
But counting in the ledger, choosing the same snapshot at every seat and telling a game of a desync took as much.

A hash is usable some seconds after the games take the snapshot, where the survey could use it at once. Members without a seat have no say.
