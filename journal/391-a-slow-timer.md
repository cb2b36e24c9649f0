# 391. A slow timer pushes its own events back

**Open.**

**How it shows.** Simulated, in a world with hubs: the events of a peer whose timer is slow sort 0.8 to 1.5 s behind those that others made at the same moment. None is missed.

**Cause.** One-way delays are measured across two timers, so a slow timer makes the way out seem to grow. The peer takes that for a queue, and stamps ahead. An error under 8% is never corrected.

**Tried, and failed.** Bounding each way's excess by that of the round trip removed the false queue. Parcels then missed their rounds and were stamped 15 to 18 rounds later, so the worst case rose from 1.2 to 1.8 s.

**Not tried.** Correcting small errors of pace over a longer span.

**Tests.** `known_issue_a_timer_at_half_speed_pushes_its_events_back` and `known_issue_a_timer_that_is_too_little_off_to_be_corrected_pushes_its_events_back`, in the lab's `deadline.rs`.
