# 2407. The day of grace ended early, or never began

**How it showed.** An independent model that tested the operator's tools found it, on real daemons. After a break of three days, a member was dismissed 17 s of world time after `world set --certified`. An independent model that checked a recorded load against the promises then found that members with expired certificates got no grace at all.

**Causes.** The grace ended at a date, and the date jumps. And it was consulted only for a member with no certificate.

**Fix.** From ledger version 2, each jump moves the end along, and the grace covers expired certificates. A member that depends on it says so in its status.

**Tests.** `a_break_takes_nothing…` and `certificates_that_ran_out…` in [`dates.rs`](../crates/core/tests/stories/dates.rs). `an_open_world_comes_to_need_certificates…` ended its grace by such a jump, and so demanded the fault.
Its last assertions are now in `a_member_that_has_no_certificate_after_that_day_is_dismissed`, which plays a whole day.

**Cost.** None.
