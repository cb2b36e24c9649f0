# 8202. A replay loses the draws of joins

**Found by** two independent models, which tested replays and the guards.

**How it showed.** Where `joined` asks for a draw, `game replay` lacked those draws, gave later moves other outcomes, and exited with 0.

**Cause.** The stream's `presence` lines had no timestamp, so the command made one up. A draw's statement includes that timestamp's round.

**Fix.** Those lines have `timestamp`, and `Item::into_delivered` stands beside the function that makes a line, as its inverse. A replay also compares its whole game with each snapshot of the peer or its archive that it passes, and fails if they differ. It leaves out those that a rescue or a recovery has replaced. Lines before the failure have been printed by then.

**Tests.** `a_replay_has_the_draws_that_joins_ask_for_and_agrees_with_the_snapshots`, and `a_replay_fails_at_a_snapshot_with_another_state`.

**Cost.** A replay encodes its state once for each snapshot that it passes. It refuses a daemon of an earlier release at the first join.
