# 1283. Migrating folders of log formats 3, 5 and 6

**The problem.** They were refused with the advice to join again, which cannot work when every peer has such a folder.

| Option | Why or why not |
|---|---|
| Keep the three old ledgers, and replay them | Format 3 had another vote, with no proofs. It would put three dead protocols in the core |
| Publish the events again in a new world | They would all have one broadcaster, and other IDs and times. Rules depend on each of those |
| Have the old program serve its stream | The user may no longer have it |
| **Read the blocks, write them as today's, and found a new world after them** | Chosen. The frames never changed, and a block needs no ledger. The core gains one constructor |

To other peers the result looks like a world whose start retention has dropped. They cannot fetch the old events, since nothing proves those, and take a snapshot instead.

## What differed

- Short events were not padded before format 6, so a full parcel of them no longer fits one. Parcels are packed anew.
- Most blocks are abridged against a note of votes, whose layout differs in format 3. A first reading left out the seat's current ballot, which the test's folder showed.
- Snapshots had another hash, of larger pieces. Each is checked by its old hash.
- Format 6 lists the snapshots of its history inside checkpoints, behind the old ledger. The hash is searched for in those bytes.
- A game with presence would have kept the old players for ever. They are put on the new roster as leaving, so the first new round announces them. A player whose join the old log no longer retains is missed.

## Measured

Each old release wrote 25 s of events of 0 to 16,384 bytes from two real peers, and a snapshot of 700 kB. After the migration, today's daemon served every field of every item as the old one had, and the same snapshot. These are single runs.

| Format | Events retained | Log | Migrating took |
|---|---|---|---|
| 3 | 147,724 | 12 MiB | 0.17 s |
| 5, with its start dropped by retention | 74,922 | 5 MiB | 0.07 s |
| 6 | 141,540 | 10 MiB | 0.13 s |
