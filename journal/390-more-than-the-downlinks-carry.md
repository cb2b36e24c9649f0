# 390. The world accepts more than its weakest downlinks carry

**Open.**

**How it shows.** Simulated: a burst of four times the reference rate is accepted, and peers on 10 Mbit/s deliver about 100,000 of its events later than 40 rounds. They skip nothing. In the same run 130 calls got no answer within 40 rounds.

**Cause.** Admission goes by the uplinks and by the world's capacity, which is 10.5 Mbit/s by default.

**Not tried.** Admission could heed downlinks, by a measure that a tenth of liars cannot move. The weakest line must not set the pace, or any cheater could. [381](381-a-swamped-downlink.md) halved the misses, and did not end them.

**Tests.** `known_issue_a_burst_that_is_accepted_reaches_the_weakest_downlinks_late` and `known_issue_a_weak_downlink_is_still_behind_at_the_end_of_a_burst`, in the lab's `deadline.rs`.
