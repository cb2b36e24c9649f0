# 570. A log of another run that the watermark missed

**How it showed.** A lone seat's log was exchanged for one of another run while its machine stayed up. It went on, and used the positions of accepted events again. Simulated, in three cases.

| Case | Cause |
|---|---|
| An old backup is restored and trusted, and a newer one is then put back. A reboot lies between the two backups | The new series was numbered after the old log's, so the newer log's number was as high or higher |
| Two runs began from one backup, and the first one's log is put back | Their series had the same number, and [451](451-old-logs-that-the-watermark-missed.md) caught only lower ones |
| The wrong log is started after a reboot, and stopped before it votes. The right one runs, and goes back later | The right log took over the short run's series, whose number was lower than its own |

**Fix.** A log can have gone on from the watermark's series only if its number is higher, so an equal one is old too. A run's number is never below the log's or the watermark's.

**Tests.** `a_newer_log_that_is_put_back…`, `a_log_of_another_run_from_the_same_backup…` and `a_short_run_of_an_old_log…` in [`stories/old_copies.rs`](../crates/core/tests/stories/old_copies.rs).

**Cost.** None, and no format changed. A log with a higher number still passes, since it may have run on another machine meanwhile. It is old only if a rollback has gone unnoticed across a reboot, which is entry 363.
