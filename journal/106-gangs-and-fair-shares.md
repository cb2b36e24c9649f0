# Fair shares in place of mutes, and room for bursts

All figures are simulated. This builds on [18](18-floods.md) and [86](86-publishing.md).

## The problem

A flooder used to be muted by the word of 17 of its 32 neighbours. Without certificates, liars can leave and join until they are a chosen member's
neighbours. So 17 liars could mute anyone for five minutes, again and again, and 32 could drop its answers and have it evicted. We found that by reading.

Admission had the opposite fault: it was too careful. Publishers gave way from 70% of a default capacity of 1 MiB/s, so the world took 6,400 events a second at most,
and refused much of `auction`, which its lines can carry.

## Who may silence a flooder

| Option | |
|---|---|
| A jury that is drawn afresh, or a larger one | A jury must have seen the flood at first hand, so it is the flooder's links, and a gang can become those. Not built |
| Let the accused answer, as with evictions | A flooder can answer too. Not built |
| Void each publisher's excess in the ledger | A void parcel has already crossed every line. Not built |
| **Fair queueing in the ledger, and a suspension for whoever provably breaks its rule** | Built: [`shares.rs`](../crates/core/src/chain/shares.rs) |

Each sealed byte is a debt, and each round repays one round's capacity, evenly among the debtors. A debtor may go on for a window, and must then wait. An honest
publisher learns of every debt before it is due, so a suspension rests on the cheater's own signatures. Complaints are gone from the wire.

The ledger sees only what is sealed, and a large flood stops the sealing, so the throttle stays. It is a peer's own opinion, which liars can sway. It therefore
never cuts a publisher below an even share of the capacity, and gives each a regular turn for the largest event.

**The price** is the patient flood. A gang that keeps to both rules is never suspended, and may fill whatever honest publishers leave unused. The lab has it as `flood_patiently`.

## A surrounded member

The rings are public and a private sample is not. A member that sees a sign of an eclipse takes 24 such neighbours for 30 s, and peers link to suspects that are in their own samples
([`eclipse.rs`](../crates/core/src/members/eclipse.rs)). A suspect has two windows in which to answer, and repeats its hello in every round once one has been left out.
The accusation comes 3 s sooner, so the dead are evicted as soon as before. The stories in `surrounded.rs` give a gang every link of its victim.

## Calls that hung in a stampede

With admission nearer to the limit, `stampede` with 60 of its 80 peers stampeding had calls with no answer in 40 rounds on three seeds of five (292, 481 and 4,560 calls).
A trace of each round showed why. The first three rounds held three times the capacity. Publishers then went on at the full capacity, so the lines never drained, and 23 rounds in a row were contested.
A call that had waited for nearly 2 s was stamped into a round that took over 2 s more.

| Change | Seeds with hung calls | Rounds contested | Events stamped again |
|---|---|---|---|
| None | 3 of 5 | 23 to 66 | 59,000 to 69,000 |
| Cut the queue to the throttled pace | 3 of 5 | 24 to 26 | 56,000 to 64,000 |
| A window: at most one healthy seal's worth in flight | 2 of 10 | 14 to 18 | 38,000 to 45,000 |
| The window, and the cut queue | 4 of 10 | 14 to 18 | 40,000 to 45,000 |
| Slow start and a quicker measure of the load, with no window | 5 of 8 | 18 to 27 | 31,000 to 42,000 |
| The same, with the window | 4 of 8 | 4 to 8 | 15,000 to 19,000 |
| The window, and half the wait in a throttle | 1 of 8 | 14 to 18 | 40,000 to 45,000 |
| **Those two, and the quicker measure** | **0 of 5** | 9 to 15 | 30,000 to 33,000 |

Runs after the first row were shortened to the stampede itself. **Wrong guess:** that the overshoot was the whole cause. Slow start halves it, costs a clump 100 ms, and cures nothing, since the calls
that hang are those that waited longest. Cutting the queue passed the one seed that the tests use, and no more seeds than before.
