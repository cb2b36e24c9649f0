# 393. Where a round trip takes over ten rounds, live peers stamp little

**Open.**

**How it shows.** Simulated, with rounds of 20 ms and round trips of 300 ms or more: peers say `live`, the world stops for over 2 s at a time, and nearly every call hangs (`known/short-rounds`, 3 seeds of 3).

**Cause.** Sealing falls a whole window behind the clock. A peer stamps only for the present round, and only once its neighbours have opened that.

**Not tried.** A round that is longer than a fifth of the round trip avoids it. The status does not say so.

**Test.** `known_issue_calls_hang_where_a_round_trip_takes_over_ten_rounds`, in the lab's `deadline.rs`.
