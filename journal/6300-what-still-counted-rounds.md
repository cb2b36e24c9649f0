# 6300. What still counted rounds

**The problem.** Since [rounds end early](5400-rounds-that-end-early.md), a busy small world has up to eight in a period. Whatever took a count of rounds for a time was then up to eight times too short.
Every constant that is a number of rounds was read with its uses, in all crates and bindings, and so was every sentence of the last release's manual that has one.

**The rule.** What gives somebody time counts periods. What bounds work, memory or the reach of a vote counts rounds.

## What now counts periods

Each has a test, and the figures are simulated or follow from the counts. The tests of the suspension, the trustees and the epoch were not run without their cures, and that of the short cut also passes without its own.

| What | With early ends it was | Now |
|---|---|---|
| `rounds_behind`, and so `lag_seconds`, the doctor and the alerts | Up to eight times too large | The difference in periods, which heartbeats already carried |
| A suspension, and a second bar on an equivocator | 38 s for five minutes, and 75 s for ten | Each early end puts their ends off by a round |
| The trustees' time to sign | 16 s for 128. Their successors then sat with no proof, and older tickets led nowhere | The ledger notes how many rounds had ended early at the proposal |
| A council's epoch and its warm-up | A draw every 8 s | The round of the draw moves on with each early end |
| Falling behind | A cut of 0.35 s had a peer refuse calls | It still replays after 20 rounds, but refuses only after 20 periods |
| The proofs that a peer keeps to meet a conflicting one | 0.6 s for 4.8 | 48 periods |
| A client's retries | Three lives of 1.6 s, and then a refusal | It signs again for as long as it would have in whole periods |
| A key's ten minutes at a client of topics | 150 s, after which another tab's retry ended as unknown | World time, from the event or from the ledger's table |

A hub's count of a publisher's usage also read it at the head, and not at the period. In a world that had once been small, that gave zero.

**Options for `rounds_behind`.** A new field would have kept the old one's unit, and left every alert that multiplies it by `round_ms` wrong. So the field changed its unit. A newcomer that has heard no heartbeat yet still counts rounds.

**A slow client** needs a proof for each round, so with 67 kbit/s it fell behind for good, and its events expired. An event's life could have been counted in periods, but a client of topics is not told those, and one of the last release would have taken a live copy for dead.
So a gateway watches each client's acknowledgements. If one takes in less than its stream and is over 0.75 s behind, the gateway asks for whole periods until it goes, or for five minutes. All 20 of its calls are then accepted.
Any client can thus hold a world to the pace of the last release, as any member can.

## What rightly counts rounds

- **The window, terms, the fence and the 64 rounds behind a checkpoint** are how far votes reach.
- **A leap's 1,024 rounds, and the 4,096 between checkpoints,** are the work of a replay, which is a proof for each round. They now come after 13 and 51 s of a busy world.
- **The first bar's 96 rounds** need only outlast what was signed ahead.
- **An application's 64 rounds, and the 300 of an accusation,** pass in whole periods when they matter, since a newcomer that lags or a silent member stops early ends.
- **A game's timers and allowances, members' keys, certificates' dates and every timeout** already went by world time or by the timer. So does the deadline of 40 rounds.
