# Changing the named voters

## The problem

A trial of the product as a studio would use it found that two modified games could outvote an honest server in a world of three. Naming the voters prevents that, but the list was fixed at the founding. A studio could not add a second server, move to a new machine with a new key, or remove a server that had been broken into.

Two things stood in the way. A peer decided from its world file whether to apply with a vote key. And a lone named voter ignores its guests' claims to be ahead, since no other key can have sealed a round.

## Options

| Option | Why not, or why |
|---|---|
| A field of `Settings` | Amendments are stored in ledger versions 1 and 2, whose layout is fixed. Ten lasting contacts also fill the parcel |
| Dismiss the unnamed at once | Replacing the only voter then takes two commands with a wait between, and a list with a mistyped key must be void, or it ends the world |
| Let the unnamed leave by themselves, as a guest does after a recovery | A voter that is removed for lying does not leave |
| Take the vote key away in place | Councils that are fixed index their seats by the roster's keys. It would be a new kind of change to the council, and need a new argument in the proof |
| **Change at once who may join as a voter, and have the ledger dismiss the unnamed once most of the named can vote** | Chosen. Each step is a join or a dismissal, which the proof covers, and no list can leave the world without a council |

A promoted or demoted member leaves and joins again, as one does whose vote key is new. It refuses calls meanwhile, and a world with presence sees it leave and join.

## What a signature covers

| Risk | Answer |
|---|---|
| Somebody else signs | Only the owner's key counts. That key could already ban every other voter, and recover the world |
| An old naming is published again | It names the revision that it makes |
| One that was never sealed turns up a month later, when its voters are no longer the owner's | It expires after a minute of world time. Amendments have no such limit |
| One that a recovery gave up is published in the new history | It names its history |
| A mistyped key | The publishing peer refuses unless most of the named are members. The ledger would take the list, and the old voters would sit on |
| A named voter is dead, and not yet evicted | Among up to 48 voters the command waits up to 250 rounds, like a ban |
| Thousands of voters are dismissed at once | The publishing peer refuses to take the vote from over 48. That limit is a guess, and nothing larger was run |
| The voters that are to go refuse to seal it | They can, if they can block a quorum. The owner then needs a recovery |

The list cannot be emptied again. That would let any holder of a ticket outvote the world, and every guest would rejoin at once.

## What the design had to mend

- **Old tickets.** A dismissed member is not live, so it would not sign the trustees' handover, and replacing most voters would break the chain that a ticket proves. A voter that a naming has dismissed now signs in its last term.
- **A former host with an old disk** believes that it is still the only voter. It has signed the end of its council, and members show it that signature, so it does not vote. A test restores such a disk, with and without `rollbacks`. If no member can reach it, and nothing shows its disk to be old, it goes on alone, as the last seat of any small world would.
- **The new host** must have the lone voter's protection from lying guests, so that rule now reads the ledger's list and not the file's.

## Stored data

The last naming, with its signature, follows the tempo in the ledger's bytes, and only once there is one. So no world's chain changes until its owner names voters. A world of version 2 refuses a naming, and takes it once it has moved on.

## What was run

Five simulated peers took random namings, kills and power cuts for 40 steps, on 200 seeds. Each run ended in one world in which just the named voted. `long_search_of_namings_under_kills` has 196 of those. No simulated voter lied during a handover.
Three real daemons move the vote from one to another while the third plays.
