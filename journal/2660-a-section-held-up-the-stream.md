# The fetch of a section held up a page's stream

**Found by** an independent model that tested the fixes of clients.

**How it showed.** A page played one topic of 1 MB at 400 kbit/s. When a snapshot was sealed, a move took 20 s with one gateway and 39 s with two.

**The cause.** The [comparison](2012-a-game-that-had-drifted-was-never-told.md) asked for all parts at once, and the heads queued behind them. The client then took its gateway for stalled, and asked the other for the same parts.

**The fix.** It asks for one part, and doubles its batch while each comes within 0.5 s. After a slower one it halves the batch, and leaves the line to the stream for twice as long as that took.

**Not built.** To pace each part by the budget of 10 kbit/s would spread 1 MB over 14 minutes, and a busy gateway drops a snapshot sooner.

**What is left.** The stream still waits behind each part of 64 KiB. On a slow line a fetch takes about three times as long, and starts again if the gateway drops that snapshot meanwhile.

**The test** is `the_fetch_of_a_large_section_leaves_room_for_the_stream`. In virtual time, the stream's longest wait fell from 8.8 s to under 2 s.
In Chromium the slowest move then took 2.3 s with one gateway and 1.7 s with two, in one run each.
