# What the fuzzer found

**Problem.** The sealed protocol passed its stories on the day that it landed. Stories only tell what
their author thought of. `docs/simulator.md` describes the fuzzer; all figures here are simulated.

Of the first 521 seeds of up to 30 peers, 6 failed, and some 80 of the next 2,400 of any size.

## Bugs

| Seeds | What happened | Cause | Fix |
|---|---|---|---|
| 1519, 1966, 2237, 2859 | Two histories, after many disks were lost at once | A restarted peer set its fence by the median clock of any quorum, itself included. Those jurors could all be behind what it had voted on. On paper, one lost disk and one cut suffice. | The fence waits for a quorum of *voting* jurors, and takes the foremost clock that liars cannot make up. |
| 9, 147, 535, 1021 | Held for ever after most peers changed address | Addresses spread only by being sealed, and sealing needed them. | `whereabouts.rs`: links pass on new addresses while the world holds. |
| 586, 648, 2230, 4384 | Newcomers never caught up | History got only idle uplink, and a busy founder has none. Newcomers all turned to the founder, as the jury of their old roster. | History gets an eighth of the uplink, waits grow after failures, and a newcomer stays with its guide. |
| 297, 850, 2102, 2551 | A publisher stamped the same events again for ever | Its uplink estimate was wrong, so each burst overflowed. | The uplink is now measured by probes. |
| 2700 | The same, at 8% loss | A backlog went again whole, lost one parcel of 80, and so voided the rest. | A miss halves the flight, down to 18 parcels. |
| 128, 1106, 1287, 1797 | A laggard was never answered | It asked for lists so often that it stayed over its ration. | Requests back off after eight tries. |
| 5439 | Held for ever after the founder stopped | Lagging newcomers knew no live voter of their next round, and their one live contact was behind them. | Jurors of later rounds may guide, and peers that are behind do not count. |

## Wrong guesses

- **Halving flights down to 4 parcels**, and stamping less far ahead to match. It did not cure 2700, and
  took the p99 of `partitions --peers 60 --rate 300 --seconds 100` from 3.1 to 17.6 s. With a floor of
  18 and nothing else, that run is the same as without, to the event.
- **That seed 5439 asked too much.** The fuzzer was given an excuse for it (93288f2), which did not even
  fit. The core was fixed instead, and the excuse removed.
- **That a seed which passes again is fixed.** Any change to the core gives each seed another run. 5439
  "passed" before its fix was right, so that fix was checked on the commit at which it failed.
- **That faults at random times are enough.** A roster change applied to open rounds survived 8,000
  ordinary seeds. Ambushes, with all their faults in about one second, caught it at the 349th.

## Planted bugs

`scripts/plant-bugs` requires a seed that fails with the bug and passes without it.

| Bug | Ambushes until caught |
|---|---|
| Half the voters are a quorum | 1 |
| A new attempt forgets a set that may have been sealed | 361 |
| A roster change takes effect in open rounds | 349 |
| A peer stops counting silent jurors by itself | 4,397 |
| A ballot is told before it is synced | 678 |
| A restarted peer votes at once | 7,335 |

Two earlier plants in the roster were never caught in 12,000 seeds. On reading, they seldom change
anything, since a jury is drawn once, when its round opens. They were replaced by the two above.

## Where it stands

| Command (`murmuration-lab fuzz ...`) | Commit | Seeds | Recovered | Too few voters | Too many liars | Failed |
|---|---|---|---|---|---|---|
| `--seeds 11800 --max-peers 24` | 50ccf32 | 10,111 | 8,582 | 1,333 | 195 | 1 |
| The same | e950ffd | 10,111 | 8,577 | 1,332 | 199 | 3 |
| `--from 1000000 --seeds 5000` | e950ffd | 5,000 | 4,941 | 56 | 3 | 0 |
| `--seeds 2200 --min-peers 25` | 90e14c6 | 331 | 296 | 31 | 4 | 0 |

Worlds of 25 to 300 peers cost some fifty times as much a seed, which is why they had so few. None of
the failures broke a promise of order or delivery. They are still open:

- **10352 and 11436.** A founder's disk is rolled back to when it was alone. It hears of later rounds,
  rightly refuses to seal others in their place, and has no juror to fetch them from. It holds for ever.
  [It now fetches from its followers](20-joining.md), if they still have those rounds.
- **2821.** A flooder's own backlog had not drained after 60 s of calm, so its next call still waited.
