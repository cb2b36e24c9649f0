# 8515. An upgraded game took no patch until every player had restarted

**Found by** an independent model that tested the move to ledger version 4.

**How it showed.** A Node.js game of 01a52e50 went on under a module, by the manual's three steps, and every peer was updated. The ledger stayed at version 2, so every patch was refused with the advice to update the world's peers.

**Cause.** A peer that starts with a stored game claims version 2, so that the earlier release can still take its place. The claim lasted for the whole run. That was harmless until a module of ABI 2 needed version 4.

**Fix.** The call that marks the directory as a module's also ends the claim (`Node::note_module_game`).

A first cure claimed version 4 in its place, which kept a peer that knows a later one from saying so. `years.rs` caught that.

**Test.** `a_world_stays_open_to_the_earlier_release_until_its_game_has_come_across` no longer restarts the host before it expects the newest version.
