# Sealing snapshot hashes

An attack gave a game a false snapshot with three liars among thirty members, and no cut. A peer asked 32 members what they held, and
believed a hash that more of them named than the roster bore liars ([46](46-snapshots.md)). The liars asked to leave. That shrank the roster from
which the threshold was computed, and they still answered. The count and its bound were taken from two different sets of peers.

A second fault had the same root: the survey waited for answers, so `snapshot()` hung while the world held.

## Options

| Option | |
|---|---|
| Keep the survey, and count the leavers in its threshold | Cures this attack. It stays a second kind of trust beside the council's, with its own assumption: that a tenth of *all* members lie at most. No game learns that its own state is wrong |
| Every member publishes its hash | 46 turned this down: five seconds of the whole stream for each snapshot at 10,000 peers, by calculation |
| **Seats report in the order until a hash leads** | Kept. The count and f belong to one council. Every peer holds the result, so the same comparison detects a desync |

The first two were not built for this entry. [The guide](../docs/security.md#snapshots) has the rule and its argument. 46 was wrong to say that
the chain cannot vouch. It overlooked that f + 1 reports are enough, so that most peers need send none.

Four details each answer a way to break the plain rule "f + 1 reports seal a hash":

- **Reports go with the seat.** Otherwise the liars of successive councils add up.
- **One report for each seat.** A table of positions would let liars fill it, or push the honest position out.
- **A leader waits for a window,** unless most seats report it. Where f is 0, the first games to report would otherwise decide.
- **A floor of two or three.** f + 1 is 1 in a world of friends, where one game's bug would become the world's state. The floor drops to one only if
  every other seat says that it is waiting for a snapshot. Without that exception a lone host could never give a guest one.

## Measured

The story `three_liars_in_thirty_cannot_give_a_game_a_false_snapshot_even_as_they_leave` is the attack. It fails if f reports suffice in place of f + 1.

Simulated, with a snapshot every 10 s, so five or six in a run:

    murmuration-lab sim scenarios/login-wave.toml --peers N --rate 200 --seed K --snapshot-every 2000

| Peers | Seed | Snapshots | Reports | p99 (ms) | Upload (kbit/s) |
|---|---|---|---|---|---|
| 200 | 9101 | off | 0 | 744 | 1,345 |
| 200 | 9101 | on | 304 | 747 | 1,351 |
| 200 | 9102 | on | 327 | 780 | 1,361 |

That is under three times f + 1 for each snapshot. The rest are the reports that were under way when a hash took the lead.

Eight reports a round is a calculation and was not tuned. It is 4% of the reference workload's events while it lasts, and the 17% of 2,048 seats
that a hash needs then report in about 5 s. No run of that size was made.

## What it cost

The core did not shrink: 429 lines came and 418 went, without tests. The survey and the second manifest are gone, and checkpoints and snapshots share one assembly.
But counting in the ledger, choosing the same snapshot at every seat and telling a game of a desync took as much.

A hash is usable some seconds after the games take the snapshot, where the survey could use it at once. Members without a seat have no say.

## The rule in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### Desyncs

A *desync* is a game whose state has drifted from the others'. The world seals one hash for a position, and a game whose own snapshot there has another is told:

| | Rust | HTTP and the bindings |
|---|---|---|
| As it happens | `node.desynced()` answers | A `desync` item in the stream |
| At any time, also after a restart | `status().desync` | `desync` in `GET /v1/status` |
| At each later snapshot | `SnapshotError::Desync` | The error `desync` |

While that lasts, `snapshot()` never returns the game's own. Its seat reports no hash. It fetches the sealed one and drops those that came after
the wrong one, which ends the desync. The game loads it and subscribes after its position, as after a gap.
A snapshot that the game had begun to hand over before then is refused with `desync`. Hand over no more of the wrong state once you have asked for the sealed one.

### Splits

If the games disagree and no hash can be sealed, as with one against one or two against two, they are *split*. After about 100 rounds, every game whose hash is not ahead of each rival's is told, in the same way.
In the status, `is_settled` is then false. Nobody knows which state is right, so none is loaded over another: `snapshot()` has none at that position, and a game that asks each second waits. Show the player that it does.

A split ends when a hash is sealed there or later, or when the rivals have left the world. So have the players with the wrong game leave, or mend it and store its snapshot again.
A game that was right then gets its own snapshot back, and goes on.

### How a hash is sealed

Seats report (position, size, hash) in the order, and every peer counts alike ([`snapshots.rs`](../crates/chain/src/snapshots.rs)).
The ledger keeps the last report of each seat of the sitting council, and nobody else's. If that council bears f liars, a hash *leads* when all of these hold:

- More seats report it than any other hash at that position.
- At least three seats report it. Two will do if there are only three seats, or if only two have ever reported. One will do if every other
  seat has said that it is *waiting*, which a seat does when its game asks for a snapshot past its own, or has not matched another's report for 600 rounds.
- At least f + 2 seats report it. In that last case, and in a world that was founded before `murmuration/8`, f + 1 will do.

It is sealed once it has led for 32 rounds, or at once if most seats report it. A rival that draws level with as many reports as a leader
needs ends the lead. The ledger remembers the last 16 sealed hashes.

**A sealed hash was computed by an honest seat's game,** unless no seat runs one. In the round in which it took the lead, more than f seats of one council stood by it,
and that council has at most f liars. With f + 2, liars cannot seal the hash of one game that has a bug. Reports of those who lost their seats had been dropped, so leaving, rejoining and grinding the draw
add nothing. An honest seat reports only a snapshot that its log lists, in a parcel that counts in no other history.

**Liars cannot crowd it out.** A report replaces only its author's own, so the ledger holds at most one for each seat, of under 80 bytes.
A leader stays when liars withdraw from it.

**The traffic is bounded.** A seat with something to report does so in each round with a chance of 8 in the number of seats, and not at all
once its hash leads. If another hash leads, it reports within about 8 rounds. A game may take snapshots faster than they can be sealed. Seats
then all report the first one after the last seal, and skip the others. [The journal](103-sealed-snapshots.md) has the measurements.

A seat that is in a split withdraws its report once most of the seats that are not waiting report another hash. So one game against two gives way, however many seats run none.

### Where no seat runs a game

In a world without a module, the voters may be servers with no game. **Declare that at each of them:** with `--no-game`, `no_game` in Rust and Python, or `noGame` in Node.js. The seats then repeat the hash of the other members ([`comparison.rs`](../crates/core/src/sync/comparison.rs)), and in a small world it is sealed within about 150 rounds:

1. A member without a seat reports its hash in the order too, if that has waited for 32 rounds or more and the seats are counting none. Each peer counts these for itself, and the ledger ignores them.
2. A seat that is declared to run no game then says that it is waiting, and so does one whose game waits for a snapshot.
3. Once all seats but f have said so, each declared one reports the hash of **more than half of all members without a seat.** Those that wait for a snapshot, or whose game is wrong, say so and are left out. The silent count against.
   In a world with no named voters, at least as many members as there are seats must report it.

In any language, asking a peer for a snapshot from position 18446744073709551615 declares the same, until a game there stores one. Either declaration ends when a game there asks for a snapshot, as any call with the write token does. Neither counts while the peer holds a snapshot that is not sealed.
Without a declaration, nothing is sealed on the other members' word. They still compare their games while no game has shown itself at a seat, and are told of a split.

A game that starts later at such a seat overrules the other members. Its first call gets no snapshot, so it replays the events, and loads their state only if it meets a `lost` gap. Its next snapshot is then the one that is sealed.
While one seat more than f runs a game, members without a seat have no say.

### Limits

- At least f + 2 seats must run a game that takes snapshots: a tenth of the seats where everyone sits, and 17% at 10,000 members. Or else no more than f seats may, and most other members must.
  `murmuration doctor` warns when a game's snapshots stay unsealed.
- Where no seat runs a game, a majority of the other members decides, and those are outside the bound on liars. Among strangers, use certificates, or run the game at the voters.
- A split needs a rival that more than f seats report, since fewer could all be lying. Games that snapshot at different positions are never compared, though a session takes a sealed position at which it had no snapshot for a desync.
- A snapshot is held in memory while it is stored or fetched, twice for a moment, and a restart begins a download again.
- Agreement shows that independent games computed the same state. A bug that they share is agreed on too, and liars can seal the hash of two such games.
- If the newest snapshot is older than anyone's log, a newcomer waits for the next one.
