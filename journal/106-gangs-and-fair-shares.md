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
| **Fair queueing in the ledger, and a suspension for whoever provably breaks its rule** | Built: [`shares.rs`](../crates/chain/src/shares.rs) |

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

The last row was luckier than it looked: on later seeds about one run in six still had hung calls, 20 to 300 of 60,000. Three more changes followed.

- **The window was too small.** At exactly one seal's worth, a steadily busy publisher slowed down in a healthy world. At 8,000 events a second among 3,000 peers, 6.2% of the calls
  were refused once, and p99 was 2,903 ms. With three rounds to spare, and no reaction to a chance rise of the stream, that was 0.7% and 1,195 ms (`skyreach`, 6 s, seed 41).
- **Only an overloaded publisher halves the wait**, which is one that has just refused a call in a throttle. Otherwise a flood's onset cost honest publishers their waiting calls.
- **Overloaded publishers divide the room** by their parts of the stream. Each used to take 30% of every dip, and the rounds swung between 9 and 330 kB. On eight seeds of ten it more than halved the calls that took over 2 s. It did not end the hung ones.

## A loud flood

Under `flood_events` the world is well after two contested rounds. The slow calls were all the busiest honest publishers': the scenario attacks from the first event, so they have no usual rate, and took seconds to earn one.

| Among 400 peers, 6 s, seeds 101 and 102 | Calls over 2 s | Refused once | Rounds contested |
|---|---|---|---|
| Bytes count once toward the usual rate | 583, 543 | 938, 1,152 | 2, 2 |
| **Twice** | 121, 378 | 0, 491 | 2, 2 |
| Three times | 165, 847 | 0, 487 | 5, 116 |
| Once, with four parcels for everyone in the first rounds (seed 101) | 973 | 1,652 | 24 |

At three times, we believe, flooders earn a rate at some peers and not at others. At twice, `sim scenarios/cheaters.toml --cheat flood_events` had a p99 of 1,337 ms among 400 peers
(60 s, seed 201), and 1,740 ms among 1,000 (20 s, seed 203, from 2,201). Every call was accepted, 99.7% and 99.1% at the first try.

## How much the lines carry

| Among 200 peers, while the burst lasts | Before: accepted, p99 | After |
|---|---|---|
| `auction`, 32 s, seed 32 | 88%, 3,357 ms | All, 2,337 ms (1,439 in a near variant; 1,366 on seed 34) |
| The same at eight times the rate, seed 31 | 54% | 67%, which is 10,800 a second |

More is not free. With 2.6 streams to an uplink in place of 2.9, or with publishers aiming at the whole capacity, the eightfold burst got 71 to 73% in, and 211 and 764 calls hung in two runs of three.

## What is left

All the figures above are from before hubs. With hubs, 8,000 events a second among 300 peers had no refusal and a p99 of 826 ms (8 s, seed 43). `auction` among 100 had every call accepted, but a p99 of 3,403
and 1,954 ms (seeds 35 and 36). The loud flood's onset cost 837 calls over 2 s among 400 peers (seed 301), and no long run was made.

- **A patient flood is still slow.** Among 400 peers (12 s, seed 101) p99 was 7.4 s, 74% of the calls were accepted, and 389 hung. The ledger lets the gang fill the capacity that the world's settings name,
  and overdraw it for a window, which is more than these lines carry.
- A world that is kept full leaves calls hanging at a 1 Mbit/s line (`known/flooders`).
