# 8701. Wrong answers that stay open

**Found by** independent models that tested retries, the clients, the owner's tools and the manual, on real processes. No cure has been tried. Each test's name begins with `known_issue_`.

| How it shows | Cause | A likely cure | Test |
|---|---|---|---|
| A Rust client's late retry makes a second event after its host has gone back to a backup | Its program keeps the round of the key's first use, and the restored world gives the event an earlier one. Once that is forgotten, the key seems undelivered | Keep the least round of all its uses, [as a page does](8223-a-pages-retry-after-a-restored-host.md), or the round's history | `a_late_retry_repeats_its_event_after_the_host…` |
| A peer says `never` of a delivered key, and refuses its retry, if it starts from the folder in which the key was made and a copy has run | A stamp in place with no log counts as proof that the key never ran (`stamp.rs`) | Set `never_ran` only if this process drew the key | `the_folder_in_which_a_key_was_made…` |
| A topic's page on a slow line ends with `checksum_needed` at every visit, once the host was moved | After a slow module the game reads again from its snapshot's place, which has [no checksum](2662-a-clients-own-place-was-refused.md) | Let a client resume after a place that it has handed out itself | `a_page_of_a_topic_on_a_slow_line…` |
| A recovery discards a change of the voters, and the daemons log "only empty rounds" | `warn_of_commands` lacks `Change::Name` | Add it | `a_recovery_gives_up_a_change_of_the_voters…` |
| A banned player's session ended with `shut_down` in 5 of 108 starts | A `Pending` gets its fallback when the call begins, and the runtime then drops its task | Work the fallback out when the reply is dropped | `a_call_that_is_open_as_its_peer_is_barred…` |
| `status` says that a peer is inside a game after a daemon's first start has failed | `is_embedded` looks only for a `world-id` with no token | Test the folder's lock | `status_takes_a_daemon_that_failed_to_start…` |
| The first server of a studio's preset is told to delete its folder | A missing owner's key counts as the sign of a copied world file | Do not warn a named voter | `a_studios_first_server_is_told…` |
| A program that takes no news has an API that says `ready`, while the state stands still | The engine waits for room, and the API cannot tell | Report that wait | `the_status_is_ready_while_the_game_waits…` |
| `doctor` passes a host with no `identity`, or with a damaged `world.toml` or `cursors.json` | `check_start` skips a host's world file, and nothing reads the cursors | Skip only the gate | `the_doctor_passes_a_host…` |

The banned player's test makes a call that sleeps, since a session has one open only for a moment.
