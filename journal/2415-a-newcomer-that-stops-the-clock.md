# 2415. A newcomer that heard nothing stopped the founder's clock

**How it showed.** An independent model that tested the core in small worlds found it, on real daemons. The first guest's downlink died while it was joining, and the only seat accepted nothing for 8 s.

**Cause.** The guest's clock stopped at the end of its window. It had a vote key, so the founder steered by it.

**Fix.** A ready voter treats one that is not ready as it does a follower, for its clock and its pace.

**Test.** `a_newcomer_that_hears_nothing…` in [`next_councils.rs`](../crates/core/tests/stories/next_councils.rs).

**Cost.** None.
