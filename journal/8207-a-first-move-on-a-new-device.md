# 8207. A stored move on a new device is never sent

**Found by** an independent model that tested the clients.

**How it showed.** A key with over 256 sessions behind it made a move in a new browser, which was reloaded before the game was ready. The next visit reported `ok: null`, and the move never had its turn.

**Cause.** An outbox that has yet to see the player's turns numbers its moves from a lap that the world has long forgotten. Only memory knew that such a move had never been sent.

**Fix.** Outbox format 3 stores a move that is made while the game is not ready as *early*. Before the first early move is sent, a *release* is stored and synced. An early move can therefore take a later lap, however much the world has forgotten. Damage counts as a release.

A copy of the outbox would keep the mark after the original had sent the move. So a member's file names its folder, by the inode and change time of the lock, and a copy's marks are void. A page cannot tell a restored profile. If over 256 sessions have passed as well, such a copy repeats its early moves. That is `known_issue_an_unnoticed_copy_repeats_an_early_move_after_many_sessions_elsewhere`. It takes a restore on top of all that the loss took.

| Option | Why not |
|---|---|
| Take the lap from the clock | It needs no mark, but a wrong clock uses up the key's laps, and quick sessions outrun it |
| Mark every move until it is sent | Every move would wait for a second sync |

**Tests.** `a_move_that_is_made_before_the_game_is_ready_outlasts_any_number_of_sessions`, `a_file_says_that_a_move_is_early_only_until_it_is_sent_and_never_in_a_copy`, and the seeded `no_page_takes_a_move_for_early_once_any_has_sent_it`.

**Cost.** Moves from before the game was ready wait for one more sync. Earlier releases refuse the new format.
