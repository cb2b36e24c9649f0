# Breaking ties

All figures are simulated.

## The problem

With every kind of cheater at full load, 1,000 peers had a p99 of 13.5 s, and at 10,000 the simulator ran out
of memory. A probe that printed each round's attempts showed some 25 rounds contested at once.

A voter that nothing bound chose its next set parcel by parcel: it fetched the lists of all 32 jurors, and kept
what more than a random share of them held. That is sound for one late parcel. But a sample of 32 is so noisy that
an attempt settles only about three disputed parcels in four, and takes 0.7 s. A thousand cheaters make a hundred
such parcels a round. The lists alone are then 24 KB an attempt, more than a weak peer can send.

## Options

| | Attempts for k disputed parcels | Bytes a peer and attempt | |
|---|---|---|---|
| Lists and a random share (`e01d32d`, removed in `ffede68`) | Grows with log k | About 24 KB | Built |
| The same in quick polls that skip the disk and the vote | The same steps, each 0.15 s | The same, or lists as differences | Not built: differences need a base that all share, which is the thing in dispute |
| Barring publishers that are often late | 1, in the end | None | Not built: lateness cannot be proved, and a thousand identities can each wait 100 s for their turn |
| **A few voters, drawn by lot, each suggest a whole set** | 1, unless the first is hostile | About 4 KB | Built |

[We had rejected the last](35-cheaters.md) because "one leader in ten is hostile, and at ten rounds a second that is the
p99". That was wrong twice over. A *silent* one costs no attempt if there is a second in line. And a lying one costs
one more attempt in one round of ten, which is far better than what every round was paying. It is no leader
either: safety never looks at it, the usual round has none, and the vote goes on without.

What we had not foreseen is that a whole set also settles every *other* disagreement. Peers that differ on who is
barred, or that lost different parcels in a flood, now agree in one more attempt, whatever the cause.

In a 10,000-peer run of all the cheats, nearly every round of the first 3 s was contested. Medians, in ms after the round's end:

| First hold | Suggestions sent | Second attempt begins | Sealed | Voters that held the final set in it |
|---|---|---|---|---|
| 500 to 750 | 600 to 1,100 | 1,010 to 1,260 | 1,370 to 1,650 | 95 to 100% |

Without cheaters, `stale-views` at 500 peers went from 979 to 978 ms, but four
short `bloat` runs were worse three times (1,688, 1,048, 1,227 and 1,664 ms before; 1,878, 1,887, 1,472 and 1,257 after).
We guess that an early suggestion left out a large event that was merely late, so a suggester now waits for what it is fetching.

## What went wrong

- **Refusing a censor split the honest.** A voter passes over a suggestion that lacks a parcel it had early. But while proofs of
  two versions spread, an honest suggester leaves out what others have not barred yet: 54 of 74 voters refused one.
  Now a third of the publishers may be left out while bars are spreading, and none otherwise.
- **A late suggester divided the vote.** Its set came just as the wait for it ended: 46 took it and 43 the next. One that
  is late now repeats a suggestion that it has already heard.
- **Bound voters never suggested.** They went straight to the next attempt, so when all four were bound, the free half
  waited a second for nothing.

## Is it as safe?

A liar that is drawn first can now steer every unbound voter. `murmuration-lab vote` models that, and takes the liar's set however unfair.

| `--voters 200 --lies betray --runs 60`: splits | One late parcel, 15% liars | 20% | Two cuts, 12% | 15% | 20% |
|---|---|---|---|---|---|
| Lists | 0 | 10 | 0 | 4 | 30 |
| Suggestions | 0 | 9 | 0 | 3 | 37 |

At a tenth there was no split in 18,000 rounds ([the guarantees](../docs/guarantees.md)). Against hecklers the median round takes
two attempts where it took four. One thing is worse. After two cuts, with silent liars and 49 or 60 voters, 6 of 6,000 rounds
were still open after a minute, against 2. Two camps had locked on different sets, and were drifting together slowly.
