# 8702. Games and clients that wait for good, which stay open

**Found by** independent models that tested joining, the owner's tools and restarts of a game, on real processes. No cure has been tried. Each test's name begins with `known_issue_`.

| How it shows | Cause | A likely cure | Test |
|---|---|---|---|
| A daemon that restarts before it has fetched a world's first activated module, or has lost it, says `no_game` for good | `until_module` looks only for the folder `modules` and for later events | Note the activation durably, and look at the agreed snapshot at each start | `a_daemon_that_restarts_without_an_activated_module…` |
| A refused activation ends a voter's `--no-game`, also after a restart | The module is stored before it is judged, and then wakes a session, which speaks for the game | Speak only once an activation has counted | `a_refused_activation_ends…` |
| A game waits as `gap` for a snapshot that nobody has, although its peer has every event | It takes skipped events for lost. With none skipped it now [replays](8316-a-shortcut-to-a-snapshot-that-nobody-had.md) | Replay if searches keep failing | None |
| `game replay` fails at a module that its peer skipped, or with `--follow` at one that it is still fetching | It looks at the disk once | Have the peer fetch it, and wait | `a_replay_fails_for_a_module…`, which covers the first case |
| A host's game stops at every start once the host has renewed its certificate | `certify_host` copies the account's proof, which has the old date | Sign the account again, and mend stored certificates | `a_host_with_an_account_cannot_play…` |
| No draw happens after a recovery at a guest | Only named voters deal, and a recovery leaves the names | Have `world recover` name its peer | `no_draw_happens_after_a_recovery…` |
| A client never gets across a hole in its gateway's log | A gateway names only its oldest checkpoint, so the client picks one in the hole again and again | Remember which it lacks | `a_client_gets_no_gap_at_a_hole…` |
