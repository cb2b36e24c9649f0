# 344. A far peer in a quiet world never stamped its call

**How it showed.** Seven simulated peers with rounds of 20 ms and 70 ms of delay on each line were stuck on 5 seeds of 12.

**The cause.** A seal took most of a window, so between two quiet batches the clock stood at the window's end. A peer stamps only for a round that its neighbours have opened, and always heard of that too late.

**The fix.** In a quiet batch a peer does not wait for that news.

**The test.** [`far-and-quiet`](../scenarios/regressions/far-and-quiet.toml).

**The cost.** The first parcel after a lull may be early for a neighbour, and be stamped again.
