# Early ends under faults

A model that wrote none of [the change](5400-rounds-that-end-early.md) read it for what still counts rounds and means time, and ran `audit/ordeal` on it.

## What was wrong

Each has a test in `stories/tempo.rs` that fails without its fix. The figures are simulated, with paths of 20 ms.

| Fault | Before | Fix |
|---|---|---|
| A seat took its game for closed after 600 rounds. Of two games, one's hash was then sealed unchecked | Well within the minute that a game has in whole periods | The wait counts periods |
| The count of a snapshot's hashes began again every 66 rounds | Two games that were 3 s apart sealed nothing | The ledger's count goes by periods, and so does that of members without a seat |
| Parcels that were set aside still ended their rounds. An equivocator named an end for every open round, and those were then sealed empty, as whole periods | World time gained 1.6 s for good | Only the parcels that a seat would vote for end a round |
| A liar named an end for every round, and handed half of the seats a second parcel just after each. Only honest publishers refrain when rounds pile up | Honest calls took up to 3.0 s among 4 and among 10. In whole periods the same liar made them take 0.3 s | A peer asks for no tempo once over 12 unsealed rounds have ended early. Calls then took 0.26 s at most among 4 |

For the last, seats could instead ignore ends while they are behind. But the sealed set would still end those rounds early, so the next ones would be over at once, and the pile would stay.

## What held

The ordeal ran 37 trials on real daemons with fresh seeds, on a very busy machine and before these fixes. Most had 1.2 to 3 rounds in a period, so the fastest tempo was not held for long.
Its deadline is in seconds, and so is the lab's. No event was lost, repeated or reordered, and world time never fell, and kept its pace within the checker's limits.
The trials had kills, pauses, cuts, power cuts, old disks, recoveries, wrong clocks, retention, certificates, showdowns, clients and topics. A world of the last release was upgraded under load, and went on with early ends.

Four trials broke a promise of progress. `cut_leaver` (P33) and `power_cuts` (P29) do the same without early ends, and `lost_recovery` (P17) is in the audit's findings.
In one of two runs of `host`, a guest said `live` as its lone host came back, and five calls took 4.3 to 4.4 s. That was not compared with whole periods.

In simulation, the longest call after a kill, a stalled disk of up to 1 s, or 5% to 15% of loss among four was no longer than in whole periods. An idle real daemon woke and sent as often as before.

## What is still worse

| Simulated | Whole periods | Early ends |
|---|---|---|
| The longest call after every link was cut for 0.5 s, among four | 1.4 s | 2.1 s |
| The longest call among two seats, one of which gets a turn every 80 ms | 0.7 s | 1.1 s |
| A peer that is cut off for 0.35 s | Stays live | Refuses a few calls |
| A client with 67 kbit/s, in a world of 50 events a second | 20 of 20 calls accepted | 7 of 20. It falls behind, and its events expire |

A client of topics also measures a key's ten minutes in rounds. By reading, another run's retry can then end as unknown where it had a receipt. It makes no second event.

The tests whose premises were adapted keep their limits. `nor_the_rest_of_those_once_they_have_fetched_the_first_again` now runs only in whole periods, so its case is not tried with early ends.

Not run: the trials of packages, sessions, rules and the ten minutes of a key, and pages.
