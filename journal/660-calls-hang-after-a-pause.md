# 660. Calls hung after a pause on a narrow downlink

**How it showed.** Simulated. In `known/short-pause`, up to 389 calls waited over 40 rounds on a few seeds in a hundred ([709](709-admitted-delays.md)). The peer that had paused said `live`
for ten seconds and more while it was 13 to 36 rounds behind. We first suspected the lack of lasting contacts, since 2 of 6 seeds failed without them. They play no part.

**Causes.** Traces of the bytes that came in each round showed three.

1. A replay began at 21 rounds behind, and was dropped at 20, with the pieces that were on their way. The peer then asked for the same rounds by name, fell behind again, and ordered the pieces anew.
   Its downlink stayed full of copies.
2. A swamped peer that had left the rounds to its replay still repeated its earlier requests for their parcels, to one holder after another.
3. It took calls until it was 33 rounds behind, by heartbeats that had waited up to 10 rounds in its own downlink. A call is answered only once the peer has reached its round.

**Fix.** A replay goes on until the peer is within 3 rounds. Requests by name are not repeated while it relies on the replay. A peer is `catching_up` from 21 rounds behind until it is within 16,
and counts its downlink's queue as up to 10 more.

On seeds 1 to 200, with 22 s of load and no lasting contacts, 7 runs had hung calls before and 2 had misses. Afterwards none had either.

Each part was tried on 32 seeds with the downlink cut to 5 Mbit/s. The figure is the slowest delivery of a call that was taken at its first try, in milliseconds.

| | Median run | Ninth decile | Worst run |
|---|---|---|---|
| Before | 2,519 | 6,475 | 11,607 |
| The replay goes on | 3,411 | 5,129 | 6,421 |
| And no requests by name meanwhile | 2,991 | 4,230 | 5,104 |
| And `catching_up` from 21 rounds | 1,691 | 3,726 | 5,806 |
| And the queue counts toward that | 1,424 | 3,478 | 4,989 |

Starting the replay at 11 rounds if swamped changed little. Never asking by name during a replay was a little faster, but leaves a peer to the pace of its servers, so it was not kept.

**Cost.** A peer that is 21 to 32 rounds behind refuses calls, some of which would have been in time. Links that answer late on purpose can bring that down to 11 rounds.

**What is left.** In the first seconds after such a pause a call can still take over 40 rounds, as the last column shows. The deadline is owed from 10 s after a pause.

**Tests.** The two stories in the core's `trailing.rs`, and `a_parcel_is_not_asked_for_again_while_a_replay_brings_its_round` in `pool.rs`. `short-pause` now lists no lasting contacts, so
`a_pause_of_three_seconds…` and `such_a_peer_is_level_in_time_on_every_seed` in the lab's `deadline.rs` run what the expected failure ran, and allow no hung call.
