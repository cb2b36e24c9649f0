# 343. A crowd could not join a lone host on a slow line

**How it showed.** Simulated newcomers that came together to a lone member on 1 Mbit/s did not get in.

**The cause.** A member with no neighbours never measured its line, and lost most of what it sent. And it shared the rest evenly, so nobody finished and helped to serve the others.

**The fix.** It measures against its guests. Three chunks in four go to one asker, the earliest piece first. A server that is sending one piece is not given up for silence on another.

**A second cause.** Twelve newcomers then joined within 30 s on only three seeds in four. The host still sent 1 MB/s into a line of 125 KB/s: nearly all of its probes were lost in that flood, and it took delays and losses only from neighbours, of which it had none.
A lone member now takes them from its guests, and all 40 seeds pass.

**The test.** `a_crowd_can_join_a_lone_host_on_a_slow_line_in_half_a_minute` in [`deadline.rs`](../crates/lab/tests/deadline.rs).

**The cost.** While one asker is favoured, the others share a quarter of what the server gives. Strangers can make a lone member take its line for 50 KB/s.
