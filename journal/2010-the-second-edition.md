# The second edition of the game layer

**The problem.** Several fixes put more in a snapshot, or change whose bid counts. Programs of commit 427adc4f must either agree with new ones, or stop.

| Option | Why it was not chosen |
|---|---|
| The owner activates it, as a version of the rules | A new world would begin with the faults, and one whose owner runs no game would keep them |
| A field in the world's settings | Those are the world's identity, so no running world could move |
| The first event of any new session | An old host with a new guest would split at the next snapshot |
| **The first event that a session sends once the ledger is at version 2** | Chosen. The ledger already moves by itself and stops older peers with words, and new worlds are founded in it |

A stream does not say an event's ledger version, so the sender marks the event, with bytes after its end. A gateway of such a world turns earlier clients away, since a client of topics has no ledger to be stopped by.

**What is left.** A cheater can mark an event while its world is still at version 1. Old and new games then have different snapshots, and are told of a desync or a split until the old ones are updated.

**Tests.** `a_snapshot_of_the_second_edition_is_pinned`, `a_snapshots_bytes_are_pinned` and `a_showdown_that_a_snapshot_of_the_first_edition_lacks_is_counted_again`.

Journal 4400 has since removed the editions, with these tests and that fault.
