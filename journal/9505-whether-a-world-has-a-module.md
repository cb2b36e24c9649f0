# 9505. Whether a world has a module was guessed from files

**Found by** independent models that tested restarts, the owner's tools and the guards ([8300](8300-a-programs-snapshot-in-a-modules-world.md), [8702](8702-games-and-clients-that-wait-for-good.md)).

**How it showed,** in worlds that were founded with no module.

- A daemon that restarted before it had fetched the first module, or had lost it, said `no_game` for good.
- A refused activation ended a voter's `--no-game` for good.
- A peer that had never had a session took a program's own snapshot, which stops every game if it is agreed.

**Cause.** The folder `modules` and the file `has-game` stood for a fact that they do not record.

**Fix.** The peer decides by one rule (`module_search.rs`). A world has a module if a snapshot is a session's, or if the owner's activation follows the newest that is not. Across a gap in the log it fetches the agreed snapshot, and keeps trying if nobody has it.
The daemon's session, the API and `put_snapshot` all ask that. A session that has woken only to try an activation leaves no mark, and does not speak for a game at a peer with `--no-game`.

| Rejected, unbuilt | Why |
|---|---|
| Write a durable note before the activation's round is synced | It puts a check of every event on the disk's thread, misses folders that exist already, and must be undone by a repair |
| Fetch the agreed snapshot at every start | A server with no game would download the whole state each time |
| Let only a stored snapshot end `--no-game` | Guests could then overrule a game that is starting there ([2522](2522-a-declaration-that-outlasts-a-games-start.md)) |

**Tests.** `a_daemon_that_restarts_without_an_activated_module_fetches_it`, `a_refused_activation_leaves_a_voter_with_no_game` and `a_peer_with_no_session_takes_no_snapshot…`.

**Cost.** In a world with no module, an embedded peer reads the events since its last snapshot once more in `put_snapshot`. A daemon reads its log from its newest snapshot once, and then notes its place each minute. It looks for the first activation ten times a second, in place of at every round.
An activation that is published and then makes no game also ends `put_snapshot`, as it ends native rules.

**A module that was given up.** An independent model that tested this found that a repaired peer still refused snapshots, since `has-game` outlasted the recovery of a world from before its first module. A repair now leaves only the log and the snapshots to tell (`a_repaired_peer_takes_snapshots_again…`).
