# 8300. A program's own snapshot stopped every game of a world with a module

**Found by** an independent model that followed up suspected faults on real processes.

**How it showed.** A host in Python, the only voter, stored a few bytes of its own with `put_snapshot`, beside its session. The world agreed on them. A guest went into a desync, a newcomer found no module, and the owner could no longer activate one.

**Cause.** Only the HTTP API refused such a snapshot. `Node::put_snapshot`, on which every other language rests, did not. `Node::snapshot` also spoke for the game, so a program's call could replace its session's state during a desync.

**Fix.** The peer refuses with `has_module` if the world was founded with a module, or if a module has run the game in its directory. `Node::snapshot` only reads there. Sessions have hidden calls of their own.

A kept module is not taken as a sign, since an activation that never counted leaves one too. So a peer that has never had a session, in a world that got its module later, cannot tell and does not refuse.

**Tests.** `a_program_can_neither_store_a_snapshot_of_its_own_nor_have_its_sessions_replaced`, and `a_programs_snapshots_are_refused_once_a_module_has_run_its_game`. The tests in which modified peers forge a state now use the sessions' call.

**Cost.** `SnapshotError` and `ErrorCode` each have one more variant.
