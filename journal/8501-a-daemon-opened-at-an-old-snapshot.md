# 8501. A restarted daemon opened at an old snapshot

**Found by** an independent model that tested replays, rescues and restarts, in three forms. A rescue went back 1,500 moves behind a sound snapshot, and lost a quarter of the coins. A restart waited for an old module that the peer had never had. And it undid the cure of a desync.

**Cause.** A daemon cannot know what its readers have heard, so it began up to four snapshots back, or at position 0, to tell that news again. That earlier state was then the game's own.

| Option | Verdict |
|---|---|
| Go back as before, and fall to the newest snapshot on any trouble | Each new kind of trouble needs a case, and the game is still late |
| Store the news on disk | Every move would be written twice |
| **Open at the newest snapshot, and tell the earlier news from a copy on another thread** | Chosen (`Retelling`). It counts only if it ends at the very cursor of that snapshot |

A stream that needs the earlier news waits for the copy, and gets a `lost` gap if that fails. The copy gives no `changed` lines, since every resumed stream begins with `loaded`.

**Cost.** The same moves are played as before, now beside the game.

**Tests.** `a_rescue_at_a_daemon_keeps_every_move…` and `a_game_does_not_wait_for_a_module…` in `origins.rs`, and the end of `an_outvoted_peer_takes_the_worlds_state…`. The retelling is what `a_move_has_one_turn_and_news_resumes…` needs.
