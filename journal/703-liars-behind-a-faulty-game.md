# 703. Liars sealed the hash of one faulty game

**How it showed.** In the count alone. Ten liars of 100 seats repeated the hash of one game with a bug, one other game contradicted it, and it was sealed.

**Cause.** A hash needed f + 1 reports, which shows one honest game. A council that bears no liar already asked for two or three, so that one game's bug could not spread.

**Fix.** A hash needs f + 2.

**A cure that failed.** Changing the rule for every world would have made a replay of older rounds seal at other times, reach another checkpoint, and stop as `diverged`.
So the ledger says which rule it has, in a byte that was always zero in format 7. An older world keeps the old rule.

**Tests.** `liars_who_repeat_the_hash_of_one_faulty_game_do_not_seal_it` and `a_world_from_before_that_rule_seals_what_it_sealed_then` in [`snapshots/tests.rs`](../crates/chain/src/snapshots/tests.rs).
Two older tests there ended by sealing a hash with f + 1 honest reports, and now give it f + 2.

**Cost.** From 20 seats on, one more game must report.

## What no design can do

Let f + k seats report one hash, and f another. Either the f lie and the rest are right, or the f are right, and k games with one bug have f liars behind them. The reports are the same, and only a game can compute the state.
A count that seals in the first case seals in the second. One that does not lets liars stop every seal. So any rule has a k at which a shared bug wins, and a higher k only asks more games to run.
`known_issue_liars_and_two_games_with_one_bug_outvote_ten_games_that_are_right` shows it.
