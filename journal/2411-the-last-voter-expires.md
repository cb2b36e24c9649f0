# 2411. The world held when all voters expired together

**How it showed.** An independent model that followed up suspected faults found it, on real daemons. Three voters had been certified at the same time, and all three daemons exited.

**Cause.** The roster keeps its last voter, but the driver and the transports went by the gate alone.

**Fix.** A driver leaves for an expiry only once the roster has dismissed its peer, and every transport spares the last voter.

**Test.** `the_last_of_voters_that_expire_together…` in [`dates.rs`](../crates/core/tests/stories/dates.rs).

**Cost.** An expired peer stops up to 64 rounds later.

**Attacks.** An independent model that tested these fixes on real daemons found that the first newcomer to be ready cut that voter off, while it still had the only seat. A barred voter now keeps its links for as long as the roster lists it, and a banned last voter is spared too.
