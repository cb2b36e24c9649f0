# 8700. Four ways to halt a world, which stay open

**Found by** two independent models that tested the core and its limits, on real daemons. No cure has been tried. Each has a story that is expected to fail.

## Leavers in an outage

Of 80 voters, 24 crash as the network is cut for 9 s, and 30 others quit. All 30 exit with 0, and leave a council of 50 that needs 28, of whom 24 are dead.
A leaver of a large world waits 125 rounds of its own timer for the silent to be evicted (`EVICT_BEFORE_LEAVING`). While the world holds, that time runs and no eviction does.
The wait could count only delivered rounds, and a leaver that still sees no quorum could keep its seat. **Test:** `known_issue_players_who_quit_during_a_short_outage…`.

## A wave of newcomers

Of 49 voters, 21 crash, and 60 newcomers start. The next council has the same seats but bears more liars, so its quorum rises from 27 to 30. A council bears the liars among all voters, ready or not, and a sponsor looks at the quorum only among up to 48.
A sponsor could hold applications back while many of its neighbours are silent. **Test:** `known_issue_a_wave_of_newcomers_halts…`.

## A former host with no log

While it replays, its old ledger calls it the only named voter. So it takes its successor's proofs for forgeries (`restart/outrun.rs`), and ignores their senders for 300 s. If both are then named, the world halts for that long.
A blank or copied log cannot know that it is still the only voter, and a naming could lift such bans. **Test:** `known_issue_a_former_host_that_has_lost_its_log…`. It counts the false forgeries, since the halt also takes some loss.

## A change to `--follow-only`

The flag keeps the vote key from being loaded (`start.rs`), so one of two voters cannot vote for its own leave. It could use the key until the roster no longer lists it. **Test:** `known_issue_a_voter_of_two_that_restarts_as_a_follower…`.
