# 1282. Settings that change, and bans in any world

**The problem.** Every signature covers a hash of all settings, so none could change. A market that was built as a new user would build it could neither raise its capacity nor throw a cheater out.

## Settings

The hash now stands for the founding's settings only. An *amendment* is the owner's signature on all that can change, and the ledger keeps the last.

| Question | Options | Chosen |
|---|---|---|
| What stops a replay? | Its date, or a revision | A revision. With dates, one wrong clock would block all later changes |
| Only what changed, or everything? | | Everything, so that the signer checks the council that will really result |
| When does the council follow? | The next epoch, or a draw at once | At once, since an epoch may be set to last for days. Fixed councils are never touched, so the proof needs no new step |

Two traps were found by reading. A peer refuses a parcel whose index is over the limit even when a sealed set needs it, so lowering that limit could have stalled a round for good. It now only rises, and the limit on bytes does the rest.
And a round's pool took its size from the world file, so it now takes it from the ledger.

**Turning certificates on.** Dismissing the uncertified at once could empty the world. Sparing them for good would spare the attacker's keys too. They get a day. **Turning them off** is refused: a newcomer's transport checks links by its world file, before it has any ledger.

**Lasting contacts** are taken only by a live peer, since a replay passes lists that are older than a fresh ticket's. They go into the world file, because they matter most at a start after a long absence.

## Bans

A separate ban, with its own word to lift it, was the first design. A banned peer refuses to start on its own log, though, and so could never have learnt that the ban was lifted. A certificate that is later than a revocation solves just that.
So a ban is a revocation, and version 1 honours both in a world that needs no certificates.

## Accounts

| Option | Why or why not |
|---|---|
| In the roster, and on each event | Up to 64 bytes a member in every checkpoint, and a new field in every stored block, since readers are served from blocks alone |
| **A second signature, which only the certificate's text carries** | Chosen. A game publishes it once and keeps it in its own state, so snapshots have it. The protocol and the handshake are unchanged |
