# 2751. Two quit while the third is deaf

**Found by** a model that followed up [2413](2413-a-next-council-that-cannot-vote.md), in simulation.

**How it shows.** One of three friends hears nothing, and the other two quit. The third holds once its line is back, and names those that it needs.

| It had been deaf for | Its line is back | Result |
|---|---|---|
| Up to 6 s | Within 10 s of the quit | They hand over, and it plays on |
| Up to 6 s | After they have given up, at 20 s | Their leaves never finish, and it holds |
| 14 s | At any time | They have evicted it, and go as the last ones out. It holds |

**No cure is safe.** The two have accepted events that never reached the third, and only their disks have those. If it went on alone, it would use their positions again.

**Test.** `a_friend_that_was_deaf_while_all_others_quit…` in [`next_councils.rs`](../crates/core/tests/stories/next_councils.rs) shows that it holds, and goes on with every event once they are back.
