# A test that failed once

`two_machines_share_a_run…` failed once, when its virtual machine was frozen and the wall clock leapt by a
minute. With `libfaketime` moving the wall clock 70 s ahead in mid-run, it failed at the first try.

The fault was the harness's. A running one counts on the monotonic clock, but one that resumed worked out
the run's time from the wall clock and the offset that it had measured at first. So it ran a minute ahead of
the others. Now a harness reads the wall clock once, and one that resumes asks the first machine again
(7a4abeb). The test reads it once too; its limits and assertions are the same. It passes with the same leap.

A leap on the first machine, between a stop and a restart of its own harness, is still not allowed for.
