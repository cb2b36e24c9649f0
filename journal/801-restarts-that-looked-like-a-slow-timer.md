# 801. Quick restarts looked like a slow timer, and the world crawled

**How it showed.** On real peers, in the ordeal's `lost_writes` with seed 9202. Two of three seats rebooted three times in 1.5 s. Afterwards 50 calls took 4.3 to 4.7 s, at peers that said `live`.

**Wrong guesses.** That calls which never expire, since [640](640-a-resumed-machine-refused-an-accepted-call.md), had waited in the queue. Or that the survivor was live with no quorum.

**Cause.** The timestamps of the survivor's events show that its clock ran at a quarter of the true pace for ten seconds. The others were before their fences, so every round waited for it.
A daemon's timer begins at zero, and a link forgot its measurements only if it had seemed dead. These restarts were quicker than that. So the survivor measured its neighbours' timers across a restart, found them slow, and corrected its own.
The records hold no timer's rate. But a simulation with those restart times measures a pace of about 0.25, and of 360 with these or random times, 231 made the survivor correct its timer.

**Fix.** A link also starts its measurements again when a heartbeat's number jumps or its timer goes back. And no pace is measured across a heartbeat that seems overtaken, as the first ones after a very short run do. None of the 360 then made a correction.

**Why no story had shown it.** Their peers' timers ran on through a restart.

**Test.** `quick_restarts_of_its_neighbours_do_not_slow_a_peers_timer`, in the stories' `calls.rs`. A dev build with the fix kept every promise in that trial with that seed, in one run. The seed does not fix how processes are scheduled.

**Cost.** After 16 lost heartbeats in a row, a link measures no pace for a second. [900](900-a-slow-timer-on-a-line-that-reorders.md) has since narrowed the rule for overtaken heartbeats.
