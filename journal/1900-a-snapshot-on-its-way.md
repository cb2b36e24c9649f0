# 1900. A newcomer that started just past a snapshot on its way

**Problem.** `a_player_learns_its_outcomes_from_a_snapshot…` had once waited for 90 s, and its game's last news was that the peer was replaying ([1700](1700-real-tests-under-pauses.md)).

**Finding it.** We ran that real test eight at a time on one core, and paused most runs for a quarter of the time, for 30 to 300 ms on average. It failed in 6 runs of 140.
Our first guess was a replay that could not keep up, and was wrong. In the three failures that we read, the peer was live and level. Its game waited for a snapshot from position 1,002 on, and the world's was at 1,000.

**Cause.** A newcomer is pointed to the checkpoint before the newest *sealed* snapshot. The host's game had just reached its next snapshot, which was not yet sealed, and its log had dropped the checkpoint before the last one.
With nothing to go by, the host advised its newest checkpoint, which lay two events past the coming snapshot. Nobody moved afterwards, so no later snapshot came.

| Option | Verdict |
|---|---|
| Advise by the peer's own newest snapshot | Not built. The game may not have stored it yet, and the adviser may run no game |
| Advise the oldest checkpoint | Not built. A newcomer would replay up to the whole retention, perhaps for nothing |
| **Advise one that is at least 64 rounds old,** as for a member | Chosen. It acts only when no log has the checkpoint before the sealed snapshot, and costs up to one more stretch of replay |

With that, the test failed in none of 198 such runs. The story is `a_newcomer_starts_before_a_snapshot_that_is_on_its_way…`, which fails without the cure.
A snapshot that takes over 64 rounds to be stored and sealed can still be missed, which is [the known wait for the next one](706-snapshots-retention-and-a-second-loss.md).

**The false news** was a second fault. A session reported each wait of its peer, but said nothing when the peer went live while the session still lacked a snapshot. It now says `gap` or `desync` again.
