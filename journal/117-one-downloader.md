# 117. One downloader and one retry timer

All figures are simulated. Lines are lines of code in the core, without tests, comments and blanks.

**The problem.** Catching up had grown seven places that asked again: three backoffs, a pause, the download of chunks, the hedge, and the roll call's
poll. Snapshots had a congestion window of their own. The decision to catch up at all was in `Peer`, which also held the state of snapshots,
recoveries and roll calls, so none of that could be read or tested alone.

## What we built

- [`Catchup`](../crates/core/src/sync/catchup.rs) decides by itself whether the peer is lost or behind. Its tests drive it with no `Peer`.
- Two things ask again. [`Retry`](../crates/core/src/net/retry.rs) repeats questions, for catching up and for the roll call.
  [`Fetcher`](../crates/core/src/sync/fetch.rs) asks for lost chunks and late pieces, of rounds, checkpoints and snapshots alike.
- [The rule for believing a checkpoint](100-roots-of-trust.md) is unchanged, and its exhaustive search still drives the shipped code.

| Removed | In its place |
|---|---|
| A forecast of each piece's remaining time, compared with the median of the others | A piece is late at twice the mean time, and only an idle provider gets a copy. If all are busy, nothing is copied |
| Providers that had been named but had never answered, and three rules for them | A provider is a live link or a peer that has answered |
| A fixed limit for history, and an adaptive one for snapshots | One window, which grows by a piece and halves when the downlink queues |
| Two estimates of a server's pace, and a shortcut for an order's last chunk | The first chunk's delay, and the mean gap since |
| A hash of the whole object in each chunk | The object's length. The content is checked by its outline or its proofs anyway |
| An interpolation search of the roster's rings | Bisection, with the same results |

## Measured

We removed the first five together, so these runs do not say what each did alone. The command is `murmuration-lab sim scenarios/NAME.toml`, with the
options shown. Cells give the slowest join of each run in seconds, for seeds 9101 and up. No run had a miss.

| Run | Before | After |
|---|---|---|
| `login-wave --peers 80 --seconds 40 --rate 1500` | 1.6, 2.0, 1.7, 1.7 | 1.6, 1.5, 1.5, 1.4 |
| `stale-views --peers 120 --seconds 50 --rate 1000` | 2.0, 2.3, 2.9, 0.5 | 1.8, 0.9, 2.9, 0.4 |
| `stale-views-20 --peers 60 --seconds 50 --rate 1000`, with 60% churn a minute | 3.8, 3.8, 3.6, 3.8 | 4.3, 3.6, 3.1, 4.0 |
| `login-wave --peers 500 --seconds 30 --seed 9201` | 2.5 | 2.3 |
| `stale-views-20 --peers 500 --seconds 30 --seed 9201` | 3.0 | 3.1 |
| `login-wave --peers 50 --snapshot-every 20000 --snapshot-kib 8192`, on the lines of `narrow-downlinks` | 4.3, 3.2, 3.4, 4.5, 4.1 | 3.6, 3.4, 3.0, 3.1, 4.4 |
| The same runs: the slowest snapshot | 19, 18, 20, 20, 22 | 17, 16, 17, 19, 18 |
| The same runs: events' p99, in ms | 859, 778, 799, 797, 834 | 812, 743, 780, 788, 821 |

`murmuration-lab fuzz --every-family --from 710000 --seeds 2000 --max-peers 30` ran 1,906 worlds. Before and after, none broke a promise or got stuck, and
as many were excused for each reason.

## A fault that fresh seeds found

Of 2,894 later worlds (`--from 730000 --seeds 3000 --max-peers 40`), two got stuck. In seed 4730298 a peer believed its witnesses just before a recovery gave
their history up. Nobody served that checkpoint, the peer asked only for later ones, and the history that stood had none for minutes. The old code had the same rule.
A peer now starts its inquiry over after 30 s without being served, and then at doubling intervals. That is what restarting it would do, so it believes nothing new.

Seed 4730581 is not about catching up. A peer on a line of 1 Mbit/s, with rounds of 20 ms, stamps one large event again and again, and refuses all later calls.

## What else left the core

The forecasts have a crate of their own, the simulator has the memo's tables, and the library's log abridges blocks itself. Those moves, and the derives that
replaced hand-written code, left three scenarios' histories the same byte for byte.

## What we got wrong

- **That one state machine would be much shorter.** It saved about 230 lines, of some 2,600. The moves and derives saved about 700. Nearly every rule in
  catching up answers an attack or a fault that a story tells, so there was little to remove but the scheduling.
- **That the question for a quiet skip could simply wait for the timer.** The timer was first due before any provider was known, and two stories of quiet worlds failed.
  The question is now asked once between two retries, as soon as there is someone to ask.

## Not done

- **A checkpoint's pieces could be read one at a time,** like a snapshot's, and the server would need no shared cache. But each piece would cost a read and an encoding of the whole ledger.

## A second pass

The core had 13,338 lines, and we aimed for 800 fewer. We found 422.

| Kind | Lines | What |
|---|---|---|
| Moved | About 260 | The lab's hooks, its two signature schemes and its memo's logic are in [`murmuration-hooks`](../crates/hooks/src/lib.rs) and the simulator. Only the lab parsed an event's ID, and only the transport encoded a permit |
| Deleted: said twice, or done by a library | About 90 | postcard reads and writes numbers and slices, and `bitstream-io` the signers' bits. One call publishes, where there were three. One list of exports, where there were two |
| Deleted: heuristics | 16 | The last row of the next table |
| Only written more briefly | About 55 | Error messages that were repeated in comments, imports, two long derives and a type alias. These make nothing simpler |

All but the heuristics left the reports of six scenarios unchanged, byte for byte. So did `cheaters --cheat cancel_keys --real-signatures --peers 70`.
The hooks need a peer's private state, so the `lab` feature still exists, but it now only opens that state. The core's unit tests are another build
of the crate than the one that the hooks are linked with, so they compile the file of signature schemes for themselves.

We put 15 rules behind switches in a throwaway build, ran all stories with all of them off, and then ran the ten that failed with fewer off.

| Rule | Without it | |
|---|---|---|
| Carriers for witnesses; bisecting a quiet stretch; doubting a given checkpoint; remembering former members | The stories written for them fail. These four were switched off only together with the rest | Stay |
| Passing on others' addresses; correcting a heartbeat for its wait in the pacer; answering a new link at once | One, one and two stories fail, each rule being off alone | Stay |
| Serving no history to a link that says it has it | `cheaters --cheat flood_requests --peers 100 --rate 1000 --seconds 15`, seeds 9301 and 9302: mean upload is 20 times the payload, for 5.7 | Stays |
| Waiting for a provider that is sending another piece | No story fails. `crowded-server` measured it when it was added | Stays |
| Charging for chunks; excusing a provider that lacks its newest rounds; calling the peer that made a recovery | No story fails, and the first two made no clear difference in the scenarios that we ran. But the first bounds what an asker can take, the second keeps a slow disk from counting toward a skip, and the third may be a stuck peer's only address | Stay, untested |
| A smaller share for a slow provider; dropping a server's unused reads early; naming the same strongest relays to a caller | Nothing that we could tell from chance: see below | **Deleted** |

| Run, with those three rules off together | With them | Without |
|---|---|---|
| `login-wave --peers 250 --seconds 25 --rate 1000`, seeds 9501 and up: the slowest join, in seconds | 2.4, 1.8, 2.1 | 2.2, 2.0, 1.7 |
| `login-wave --peers 50 --seconds 40 --rate 1000 --snapshot-every 10000 --snapshot-kib 8192`, seeds 9511 and up: the same | 1.8, 1.4, 1.1, 1.4 | 1.6, 1.4, 1.2, 1.8 |
| `regressions/crowded-server`, 40 seeds from 9400: runs that miss a condition | 4 | 5 |
| `weak-lone-host`, `far-behind` and `laggard-asks`, the same | 0 | 0 |

These worlds are small, and their checkpoints have one piece. We ran none of 10,000 peers.

The guess that 800 lines were to spare was wrong. What is left in these folders is features, and defences against faults that were seen.

**Testing each part alone.** The council has its searches, fetching has [`sync/tests.rs`](../crates/core/src/sync/tests.rs), and membership now has
[`members/tests.rs`](../crates/core/src/members/tests.rs). None of them builds a `Peer`. The spread is still tested only through whole peers.
