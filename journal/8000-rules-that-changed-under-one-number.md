# 8000. Shared rules changed under a released version number

**Who found it.** Two independent models, which tested the core and the operator's tools with daemons of `82cbe12b` and `fe07284c` in one world.

**How it showed.** Both builds said ledger version 3. A half-updated world gave one position to two events. A world whose owner had replaced a voter called every log damaged after the update, and advised moving it away. An updated guest could never publish at an old host.

**The cause.** [Returns](7501-a-return-needs-no-window.md), the later dismissal of old voters and tenders had gone into version 3 after `82cbe12b` was released with it. A peer skips a change that it cannot read, and the chain hashes only parcels until the next checkpoint, so nothing stopped either side.

**The fix.** All three begin with ledger version 4, which has the layout of 3. The link protocol stays, since a new one would cut a half-updated world in two. From version 4 a gateway demands the clients' wire version 4, because a client of topics has no ledger to stop it.

**A fourth change, found while reading.** Three rules go by an item's place or by the number of items: a round's end must come first, a trustee's signature must be alone, and a recovery has two items. The old program drops an unreadable `Return` before it counts, and the new one did not. So a version gate in `Ledger::count` alone would have let one member split a version 3 world with the parcel `[Return, End]`. Those rules now read `Parcel::placed_items`, which leaves out every kind after version 3.

**The advice.** An intact round that replays to another result is now `ReplaysDifferently`, which says to change nothing. Every message that speaks of moving a log first asks for a copy, or for a running peer with that history.

**What it costs.** A world has the old speed and the old rule for a change of voters until four in five members have updated. The version is part of the founding's hash, so every seeded run draws other lots than before.

**The tests** are in [8001](8001-pinning-the-last-release.md).
