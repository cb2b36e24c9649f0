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

## Settings and bans in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### What cannot change

| Setting | Why |
|---|---|
| `--round-ms` | World time, the life of idempotency keys and every peer's clock are counted in rounds. Peers that learnt of a change at different moments would disagree on when each open round ends |
| `--presence` | It decides what a position stands for, and a game that began without it would never learn who was there before |
| `--voters` | A peer decides from its world file whether to apply as a voter, before it has any history. A lone named voter also relies on there never having been another |
| `--certified`, once it is on | A peer that is new or has been away goes by its world file or its old log, and would refuse the links of everyone who could tell it otherwise. To let anyone in, certify anyone who asks |
| `--rules` | It is checked before a peer starts. A module, by contrast, can be patched |
| The owner's key and the invite | They are all that a newcomer has by which to tell the world from a forgery |

### Revoking

A revocation *bans* a key in any world, and voids the certificates that it has had. `world ban` is another name for the command.

```sh
murmuration world revoke --world world --player KEY --data peer     # through any live peer

murmuration world revoke --world world --player KEY --print > signed    # or sign offline...
curl -H "Authorization: Bearer $(cat peer/api-token)" --data-binary @signed localhost:7701/v1/commands
```

A revocation is an entry in the order, so every peer applies it in the same round. The player goes as
a leaver does: it can publish and vote for 32 more rounds, and can read for 64 to 128, after which its
links are closed. That delay is what lets any number of members expire at once without the world
holding. An unmodified peer stops and says why. If the world stalls first, a peer with a seat keeps voting until the others can do without it.
If you stop it sooner, start it again when they are running. A certificate issued later lets the player back in.

A ban that would leave the player in is refused as `bad_request`: that of the only voter, and one that is dated before the player's certificate. Every way of banning but `--print` then dates the ban like that certificate,
and for `--print` the refusal gives the value for `--through-ms`. A certificate that lifts such a ban must be dated later still. Among up to 48 voters, a ban waits up to 250 rounds for dead seats to be evicted, if the rest would have no quorum.

Not covered:

- In a world that needs no certificates, a banned player can come back with a new key, though not with what its old one owned.
- A peer that has yet to catch up does not know of recent revocations, and will talk to their players.
- The last voter is never dismissed. It plays on with an expired certificate until another can vote, and its status asks for a new one.
- A ban does not void a certificate that is dated ahead and that the world has never seen.
- A revoked player still has the invite, so it can cost a peer a handshake.
