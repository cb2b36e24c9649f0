# 7503. A live world: what was required, and what was measured

All figures are of real daemons. `bench/join.py` has 20 MB of state and a line of 50 Mbit/s that adds no delay.

| Required | Measured | Verdict | Entries |
|---|---|---|---|
| A newcomer's first outcome in 8 s, at ten million events | 5.3 to 6.3 s at `bb491781`, in three runs. At a million events, 5.2 to 5.9 s at `ae4e5466`, in six | Met | [5600](5600-leaping-to-a-snapshot.md), [6601](6601-benchmarks-of-many-commits.md#joining) |
| A returning player's in 3 s | 1.9 to 2.6 s at a million events at `ae4e5466`, in six runs on quiet cores. Two runs on overloaded cores took 3.0 and 4.3 s | Met at a million. **Not measured at ten million** since the change. Its state was current there after 1.3 to 2.6 s at `bb491781` | [7501](7501-a-return-needs-no-window.md), [5601](5601-fetching-what-changed.md) |
| No growth with ten times the history | From one million to ten at `bb491781`, a newcomer went from 5.3–5.5 s to 5.3–6.3, and a returning player's state from 1.8–2.7 s to 1.3–2.6 | Met there. A hundred million were not tried | [5600](5600-leaping-to-a-snapshot.md) |
| Readers and archives still get every retained event | Tests only | Met for the holders that a search reaches | [5820](5820-leaps-under-faults.md), [7500](7500-a-gap-that-is-not-final.md) |
| Nothing discards a download, and checkpoints stop repeating keys | Tests only | Met | [5601](5601-fetching-what-changed.md), [5602](5602-keys-are-written-once.md) |
| History can be asked | Tests only | Met | [5703](5703-asking-history.md) |
| The owner sees the world, and changes the voters | Tests only | Met | [6401](6401-seeing-a-world.md), [6400](6400-changing-the-named-voters.md), [7502](7502-other-wrong-answers.md) |
| A random number within two deliveries' time | 1.8 to 2.6 times a move at the median, at `6b970891`, in one run of each size | Missed in some of those runs | [6500](6500-random-numbers.md), [6840](6840-a-second-reader-of-draws.md) |
| It drops into an engine | Tests only | Met | [The Godot example](../examples/godot/README.md) |
| Topics can trade, if time allows | Not built | Dropped. [The manual](../docs/game-layer.md#topics) states the limit | |

**The floors of a join.** A newcomer receives about 25 MB, which is 4.0 s of its line. A returning player receives 1.2 to 6.1 MB, or 0.2 to 1.0 s, and then rebuilds and loads its snapshot and replays what follows.

## Seeded tests under kills, through real programs

| Feature | Test |
|---|---|
| Joining and returning | `a_player_that_is_killed_while_it_leaps_and_returns_has_each_turn_once_and_every_event`. It is new, since the earlier one stopped its peers cleanly |
| History | `an_export_that_is_killed_at_random_has_each_line_once_and_knows_who_owned_a_plot` |
| The owner's view | `whatever_restarts_it_shows_the_worlds_state_and_skips_no_news_unsaid`, which restarts an embedded peer and does not kill it |
| Changing the voters | `the_vote_moves_and_no_turn_is_lost_whichever_server_is_killed_during_the_handover`, which is new |
| Random numbers | `bare_daemons_deal_each_chest_once_through_kills_and_a_replay_finds_the_same_loot`, which now also kills a dealer by lot |
| An engine | [`test_market.py`](../examples/godot/test_market.py), with two headless Godots |

Each runs one seed, which chooses the victims or the moments. Real time decides the rest.
