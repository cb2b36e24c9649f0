# 9102. What a parent pushes beyond the window

**The problem.** With [the other changes](9100-a-starved-peer-is-a-leaf.md), a starved peer that had once stalled for 2.5 s still stayed about 30 rounds behind, although its parent fed it and it had time enough to follow.

**The cause.** A peer has 32 rounds open, and dropped whatever was pushed for later ones. So each stall made holes one window on. It had to replay those, which received the stream a second time and took several of its long turns, and that was the next stall.

**The change.** A starved peer keeps its parent's parcels and proofs for up to 128 more rounds and 4 MiB, unchecked. It takes them up as their rounds open, twelve in a tick, and replays only true holes.

Five of 70 real peers had 2.2% of a core each, on seed 5. These are the mean rounds by which their heads trailed their clocks, where a healthy peer's trails by 6 to 8.

| | Three plain seats | A former hub | A former feeder | Misses |
|---|---|---|---|---|
| Before all changes | 19; 25; 17 | 24 | 25 | 67,270 |
| Without this one | 11; 11; 15 | 25 | 26 | 19,442 |
| With it | 9; 9; 7 | 13 | 9 | 911 |

**A wrong guess** was that a replay overflows the socket, so that a starved peer should have only six pieces under way. It then fetched half of the stream's rate. The last row has twelve, and the two changes were not measured apart.

**Test.** `only_a_starved_peers_parent_has_parcels_kept_and_only_so_many` checks the bounds. No test shows the gain.
