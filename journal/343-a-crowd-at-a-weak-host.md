# 343. A crowd could not join a lone host on a slow line

**How it showed.** Simulated newcomers that came together to a lone member on 1 Mbit/s did not get in.

**The cause.** A member with no neighbours never measured its line, and lost most of what it sent. And it shared the rest evenly, so nobody finished and helped to serve the others.

**The fix.** It measures against its guests. Three chunks in four go to one asker, the earliest piece first. A server that is sending one piece is not given up for silence on another.

**Still open.** Twelve newcomers all joined within 30 s on 9 seeds of 12. On the others the slowest took up to 45 s, and some were still behind when the run ended. That was not traced.

**The test.** `a_crowd_can_join_a_lone_host_on_a_slow_line_in_half_a_minute` and `known_issue_a_crowd_does_not_always_join_a_lone_host_on_a_slow_line_in_time` in [`deadline.rs`](../crates/lab/tests/deadline.rs).

**The cost.** While one asker is favoured, the others share a quarter of what the server gives.
