# 8510. "Caught up" was a bare position

**Found by** four independent models, which tested the game layer, the clients, the system's limits and a record of mixed load.

| How it showed | Why |
|---|---|
| After a restart, `/v1/state` had 66 of the 606 ticks that it had shown, and a session was `ready` before its timers had fired | Timers take no position |
| A daemon with an old or empty disk answered with none of the moves that it had confirmed | The goal was the end of the log that it found |
| A program's `/v1/state` went back to nothing when it opened another session | The goal was set once for each run of the peer |
| News "from now on" gave 1,901 old moves as new | It began as soon as any state was loaded |

**Cause.** The API and the member's link each judged by themselves, and by position alone.

**Fix.** A goal is a position and a time (`Reached`), and only the engine judges it. It keeps the furthest point that its peer's game has had. That begins at the log's end if the log is the peer's own and whole, and is otherwise unknown until the game is first ready. A recovery makes it unknown again. A view says whether it is that far, and the API shows no other. So the state does not go back while a rescue is replayed either.

**Cost.** A newcomer, or a peer whose directory was copied, answers `game_waits` until it is live, where it gave an old state.

**What stays.** A peer that loses its log and is then restarted again while it catches up takes the partial log for whole. A peer that does not vote can lose its last empty rounds in a power cut, and with them a moment of timers.

**Tests.** `after_a_restart_the_state_has_every_timer…` and `a_daemon_with_an_old_or_empty_disk…` in `origins.rs`, and `its_state_does_not_go_back…` in `embedded.rs`.
