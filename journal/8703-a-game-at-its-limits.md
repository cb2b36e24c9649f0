# 8703. What stays open in a game at its limits

**Found by** independent models that tested the game layer and the system's limits, on real daemons, where all these figures were measured. No cure has been tried. Each test's name begins with `known_issue_`.

| How it shows | Cause | A likely cure | Test |
|---|---|---|---|
| After 17 sessions of 4,000 refused moves, one key took 478 kB of each snapshot, and the world applied 400 moves a second | Only a later move of the same run lets the world forget a refusal, and each event decodes the key's whole entry | Keep ended runs in entries of their own, and cap a key's bytes | `a_sessions_refused_moves_stay…` |
| While the dealers were offered too many large moves, 185 draws waited for up to 42 s, and about 20 named honest dealers as having withheld | A share is an ordinary call, and is refused or expires behind the large ones | A reserve at the head of the queue | None. It showed in 5 runs of 6, and needs the real queue under a real session |
| After 200 s of a heavy tick with no move, joining took 7 s of processor time | A snapshot can be due only at an event | Have a member publish an empty one | `a_game_with_a_heavy_tick_takes_no_snapshot…` |
| An empty timer ran 70 s late | A sponsor's later timers follow its first into the backlog, and that waits for a whole offer | Try again when the offer has doubled | `a_heavy_timer_holds_up…` |
| A delayed move was taken 51 to 54 s after the world had become idle | Its pauses double up to 64 s, where the manual promised 8 | Send it once the replica would make a whole offer | `a_delayed_move_waits_for_over_8_s…` |
| 3,000 open showdowns took 2.6 GiB | Each is charged 64 KiB, and has a subscription whose batch holds a whole round and is never freed | One reader for all | `each_open_showdown_holds…` |
