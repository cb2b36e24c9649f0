# 1206. A few calls hang after a choked downlink

**Open.** `regressions/laggard-asks` has four peers in rounds of 20 ms, so a call must be answered in 800 ms. One peer's downlink is choked for 3 s.
In 1 or 2 simulated runs of 100, some calls at healthy peers take longer. The rate was about the same at `591e8ab4`, so the test's twelve seeds had passed by luck.

When this was written, seed 10 with `--lasting-contacts 3` had 22 such calls in 16,602. All were accepted in the end, no delivery was missed, and the world stopped for 460 ms at most. The cause has not been traced.
[The lab's list](../crates/lab/tests/known/mod.rs) expects the failure within 400 seeds. A miss, which is what the file was written to catch, still fails the test.
