# 590. The watermark of a run that cast no vote

**How it showed.** With a lone seat, simulated, in two cases.

| Case | Cause | Fix |
|---|---|---|
| Its disk moved between two machines that stayed up, and the sound log was called a copy. One run had cast no vote | The log took over that run's series, which had the same number as its own. Since [570](570-a-newer-log-that-the-watermark-missed.md) the other machine takes an equal number for an old log | A log changes its series only for a higher number |
| It was started once with no log, and then with an old one. It did not notice | The run with no log replaced the watermark at once | The watermark stands until that run has voted or found its fence, as after an old log |

**Tests.** `a_sound_log_that_moves_between_two_machines…` and `a_short_run_with_no_log…` in [`stories/old_copies.rs`](../crates/core/tests/stories/old_copies.rs).

**Cost.** None, and no format changed.
