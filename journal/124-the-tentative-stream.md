# The tentative stream

**Problem.** A bid is final after 560 to 700 ms, and a game wants to draw it at once. We asked for a stream of guesses whose p99 is at least 100 ms ahead of the final one's, with 300 as the aim,
that is wrong in under 0.1% of the reference workload's rounds, and that costs little traffic. It must work for two friends, who have no hubs, and for a follower, who sees no votes.

All figures are simulated, one run each, and are p50/p99 in ms from the call. About 32 peers follow the stream. An event that was not guessed counts at its final time.
A *round* here is a pair of such a peer and a round that it guessed at.

## Three rules

`skyreach` with 3,000 peers and `world.council.seats = 600`, for 12 s, on seed 211. The last two rules were a patch that is not kept.

| A peer guesses | Tentative | Final | Lead at p99 | Events guessed | Rounds with a withdrawal | Rounds that differ from the whole guess | Upload |
|---|---|---|---|---|---|---|---|
| **Each event as its parcel arrives,** if it is next in its publisher's sequence | 237/466 | 592/697 | **231** | 100.000% | 1 of 3,822 | It guesses no whole | 2.00 |
| A whole round, from its pool at the stable age, as EpTO would deliver it | 451/672 | 592/697 | 25 | 82% | 1 of 3,063 | 3.3% | 2.00 |
| A whole round, once it has all of a draft, which hubs then send to followers too | 425/622 | 596/699 | 77 | 98.6% | 0 of 3,687 | 0.4% | 2.02 |

Both rules for whole rounds miss the lead, because a round is whole only when its *last* parcel is here, and for an unlucky follower that is when the proof comes. The draft also needs hubs, and a second rule for small worlds.
We did not try the certificate of prevotes, which comes later than the draft, and only to seats.

The first rule won. It needs no message and no role, and a run is the same with it and without. **Its price is that it never says "that is all":** a later guess may sort ahead of an earlier one.
So "wrong" means that something shown was taken back, and not that something was missing at some moment.

It checks the publisher's sequence numbers as the ledger will, so that a parcel which was stamped again, or which follows a lost one, is not shown. We did not measure it without that.

## The winner in other worlds

| `murmuration-lab sim scenarios/…` | Tentative | Final | Lead | Rounds with a withdrawal |
|---|---|---|---|---|
| `skyreach.toml --peers 2 --rate 20 --seconds 300`, seeds 101 and 321 | 89/189 and 89/596 | 492/810 and 496/1,440 | 621 and 844 | 0 of 10,391 |
| `skyreach.toml --peers 8 --rate 50 --seconds 300`, seeds 101 and 322 | 121/271 and 123/252 | 468/655 and 522/609 | 384 and 357 | 6 of 47,619: 0.013% |
| `skyreach.toml --peers 1000 --seconds 120 --seed 323` | 218/409 | 561/655 | 246 | 0 of 37,531 |
| The world of the first table, for 30 s, on seed 324 | 244/483 | 583/680 | 197 | 0 of 9,582 |
| `hitches.toml --peers 400 --seconds 30 --seed 325` | 201/395 | 554/760 | 365 | 28 of 8,987: **0.3%** |
| `cheaters.toml --peers 400 --seconds 20 --seed 326` | 239/2,274 | 1,363/3,884 | 1,610 | 2,377 of 5,519: **43%** |

## Left

- **The aim of 300 ms is not met in large worlds.** The tail is parcels that reach a peer late, and no rule can show an event before it is there.
- The bound of 0.1% is for the reference workload only. Among cheaters nearly every round is contested, and what a round leaves out is withdrawn and then shown again under a new ID.
- A guess is withdrawn only when its round is delivered, although its publisher may know sooner that it has stamped the event again.
