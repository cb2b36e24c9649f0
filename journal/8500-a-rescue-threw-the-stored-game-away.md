# 8500. A rescue at a server threw the stored game away

**Found by** an independent model that tested the operator's tools.

**How it showed.** A world of 01a52e50 had servers with no game, and an agreed snapshot of every move. An activation at a server was refused with the false words that moves follow the snapshot. The `--rescue` that the message offered played the world from position 0, so every peer got a total of 5 for a stored 100.

**Cause.** A game that gets no snapshot begins at the world's beginning, and the owner's game signs the place where it is stuck as the base. Nothing compared that place with the ledger's agreed snapshot.

| Option | Verdict |
|---|---|
| Never open at position 0 while a snapshot is agreed | A peer with a whole log would wait for ever for a snapshot that nobody holds. Reading from 0 is harmless, and only signing a base there is not |
| **Before it signs, a stuck game looks for the agreed snapshot, and goes on from it** | Chosen (`Engine::skip_ahead`). The search does not speak for the game, and the stream goes on meanwhile |

If no holder answers three searches, the activation is refused by name in a world with no rules, and anywhere if the base would be position 0. A later base is allowed, since a lost module and a lost snapshot together would otherwise end the game for good.

**What stays.** Servers with no game move a world past ledger version 2 while its players are away, and the release with native rules then cannot run again. Holding the version back there would keep every such world from version 4. The refusal now says when going back is possible, and otherwise a rescue gives each later move [one turn](8503-a-rescue-dropped-settled-moves.md).

**Tests.** In `origins.rs`: `a_server_with_no_game_activates_a_stored_game…` and `a_rescue_never_begins_at_nothing…`.
