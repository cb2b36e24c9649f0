# 2406. One wrong clock moved the date by a year

**How it showed.** An independent model that checked the remaining promises found it, on real daemons. One of three machines was a year ahead during `world set --certified`, or during an earlier ban. All three daemons then exited as expired.

**Cause.** The seats had a say in the date only once the world needed certificates.

**Fix.** From ledger version 2, a world takes no date until it needs certificates. It then forgets any date from version 1, and takes its first from most seats, like any other leap.
Keeping the calendar in every world was not built, since a host that is alone with a wrong clock would still spoil a date that is needed only later.

**Tests.** `one_wrong_clock_expires_no_certificate…` and `a_world_that_comes_to_need_certificates…` in [`dates.rs`](../crates/core/tests/stories/dates.rs).

**Cost.** No certificate expires until most seats have told their clocks, which takes up to about 80 rounds after the change.
