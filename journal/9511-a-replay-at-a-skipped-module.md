# 9511. A replay failed at a module that its peer had skipped

**Found by** independent models that tested joining and followed up suspected faults ([8702](8702-games-and-clients-that-wait-for-good.md)).

**Cause.** `game replay` looked at the disk once. A peer that starts at a snapshot never fetches earlier modules, and with `--follow` a patch's event can come before its module.

**Fix.** It has the peer fetch the module, by the new `POST /v1/modules/{hash}`, and waits up to 30 s. That takes the full token, since the peer keeps what it fetches.

**Rejected, unbuilt.** To have every peer fetch all past modules would cost each newcomer their download, for a command that few run.

**Test.** `a_replay_has_its_peer_fetch_a_module_that_it_lacks`.
