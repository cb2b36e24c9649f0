# 2507. Showdowns whose callers had gone

**Found by** an independent model that tested the API and the commands, on real daemons.

**How it showed.** 3,000 calls that timed out and were repeated left 900 MiB, with no connection open.

**Cause.** The room belonged to the request, and the follower outlives that.

**Fix.** The follower holds the room, and equal requests share one follower.

**Other design.** Ending a follower with its caller would leave a bid unrevealed.

**Cost.** Abandoned showdowns with different terms count against the bound until they end, so enough of them give streams 429.

**Test.** `showdowns_whose_callers_have_gone_share_a_follower_and_keep_its_room` in [`load.rs`](../crates/cli/tests/daemon/load.rs).
