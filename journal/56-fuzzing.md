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

## The fuzzer in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### The fuzzer

```
murmuration-lab fuzz --seeds 10000          prints one line to reproduce each failure
murmuration-lab fuzz --every-family         seeds of every kind in turn
murmuration-lab fuzz --old-disks            ambushes with many old and empty disks
murmuration-lab fuzz --large-councils       ambushes of seats that seal on one vote
murmuration-lab fuzz --seed 586 --trace     one seed, with its scenario
murmuration-lab fuzz --scenario FILE        one file, with each seed choosing whom its faults strike
scripts/plant-bugs                          shows that it catches bugs planted in the core
```

A seed gives a scenario: 1 to 300 peers, up to 40 s, a network, a load, churn and up to six faults,
which may repeat and overlap. Seeds from 1,000,000 on are *ambushes*: 3 to 7 busy peers, with slow
disks, leaves, cuts and power losses all within about a second. Seeds from 2,000,000 on are either kind, at
3 to 250 peers, with an adversary: a hostile network, as many cheaters as the world bears, or both. Most of those
worlds have a council of only a few seats, drawn afresh every 96 rounds, and the first handover falls among an ambush's faults.
Seeds from 4,000,000 on have recoveries.
Seeds from 5,000,000 on are set in *homes*: up to four classes of line, with queues from 10 ms to 1 s, shared uplinks, clumps of
up to 500, stale contacts, and NAT in worlds that keep a relay. Then comes a calm of up to 60 s. A seed fails if the checker finds any
violation, or unless every running peer comes to be live, to have five calls accepted in a row, and to be level
with the rest. The command also fails a seed in which a healthy peer waited over 40 rounds for an event or an answer. The sweeps in the tests do not yet, as about one seed in a hundred does that.

Outside homes its newcomers have three live contacts, and `--stale-contacts N` gives them old tickets instead. Its worlds list no lasting contacts, like a new world. `--lasting-contacts N` lists some, which are chosen with hindsight from the peers that will keep their disks. The tests run most seeds both ways, as they do the files of `tests/known` and `scenarios/regressions`.
A newcomer's ticket is from the world's first moment, and nobody retains its checkpoint. No host lists itself, as with `murmuration host`. Nor does a newcomer keep the contacts of its first start, as it does [in the library](733-a-restart-before-the-join.md). A crash leaves a peer's watermark, and a power loss or another disk does not.

Random faults often go beyond the terms of the promises.
Five cases are excused, and the summary counts each:

- **No quorum is running,** by the terms of progress. Every peer may run, if too few have their disks. The world must stay safe, but may hold.
- **A peer is stranded.** Neither its contacts, the lasting contacts nor its roster give it the address of one live peer, and the calm ends before it is found. The rest must recover.
- **Too many liars**, **too many rolled-back disks** in a council that does not wait for every seat, or **a whole quorum that forgot or lies,** with an old disk among it. Empty disks alone excuse nothing. A council may then seal two sets in one round,
  so what follows from two histories is excused. A wrong order, a forgery, a delivery after a refusal, a repeat after a restart, a hole
  in positions and a panic never are, nor is anything that was already wrong when the bound was passed. An excuse for disks lapses once every honest peer has
  moved on with one history. Such disks also excuse one kind of stall: a sealed set that nobody has any more.

A newcomer [waits for ever](540-a-newcomer-with-stale-contacts.md) if it has no ticket and half of its contacts do not run, have not joined, or are liars that have stopped, in a world with no lasting contacts. The rest must still recover.
The seed is then run again, and the newcomer is restarted with only the contacts that run as soon as its status says so. All must recover within the one calm, or the seed is stuck. Only a stranded peer is passed over, and that is reported.
If the world needs the newcomer, or the newcomer has a ledger already, the seed is stuck at once.
The command fails such a seed and counts it apart. The sweeps in the tests count it as not recovered, and leave it to a test that is expected to fail.

A seed that takes over 30 s is named. After `--give-up-s` it counts as a failure, and the batch goes on without it.

The tests run a few hundred seeds. A seed's run changes with the core, so keep a bug that one finds as a file in
[`scenarios/regressions`](../scenarios/regressions) that fails on many seeds, and add a line to `scripts/plant-bugs` that switches its fix off. Bugs that are still open are
listed by name in [`tests/known`](../crates/lab/tests/known/mod.rs), where each must go on failing in its own way until it is fixed.

### Recoveries

These worlds have 2 to 70 honest peers, and up to five bouts of cuts and outages. A rash owner sits at some machines (the fault `recover`) and
recovers each whenever it holds or has been overruled, even on both sides of a cut. A player whose history was given up repairs the peer a few seconds later.
In the calm every peer is started, a newcomer that has found nobody is given one more contact, and the owner recovers the latest history if it holds.

Nothing is excused. All peers must come to be live and level in one history. The judge learns the branches from what the owner signed, and not from the peers.
Every live peer that had a given-up event or receipt must have been sent back past it. Those are then taken out of the record, and the usual checker demands one world of the rest.
The simulated games use the core alone: bookmarks and the repair of real files are tested with real peers.
