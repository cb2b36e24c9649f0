# 391. A slow timer pushes its own events back

**How it showed.** Simulated, in a world with hubs: the events of a peer whose timer is slow sorted 0.8 to 1.5 s behind those that others made at the same moment. None was missed.

**Causes.** One-way delays are measured across two timers, so a slow timer made the way out seem to grow. The peer took that for a queue, and stamped ahead. An error under 8% was never corrected,
since heartbeats that come ever later could as well be a queue. And a peer whose lagging clock made a parcel miss its round blamed the hubs, and stamped four to seven rounds ahead for gossip.

**Fix.** A queue lengthens one way and shortens neither, while a drift adds to one way what it takes from the other. So neither way now counts as further above its least than the round trip is,
and what the way out has gained and the way back lost over 1.5 s is the timer's error. Two such reviews running correct an error of 0.5% or more. A first miss by a clock that lags leaves the hubs in use.

| `sort_skew_ms`, simulated | Before | After |
|---|---|---|
| `known/slightly-slow-timer`, seeds 1 to 3, limit 500 | Over 500 | 112, 171, 100 |
| `known/slow-timer`, limit 1,000 | 1,139 on seed 1 | Under the limit on 10 of seeds 1 to 12. The others had 1,286 and 1,792 |

**Still open.** A timer that drops to half speed lags for a few rounds before anything shows it. A parcel then misses its round, which its publisher learns some six rounds later.
If it misses again before the timer is corrected, or the round is contested, it is over the limit.

**Tried, and failed.** The bound on each way alone made the worst case 1.8 s, because of the blame. Ignoring round trips that a slow timer has shortened failed on 4 seeds of 18.
Waiting for two hubs' acknowledgements, since a slow hub admits what it then reports too late, failed on 2 of 18, once with 2.2 s.

**Cost.** A correction forgets the links' round trips, which smaller errors now cause too.

**Tests.** `a_timer_that_is_slightly_slow_does_not_push_its_events_back` and `known_issue_a_timer_that_drops_to_half_speed_can_push_an_event_back`, in the lab's `deadline.rs`,
and `a_drift_is_not_taken_for_a_queue_nor_a_queue_for_a_drift` in `net/link.rs`.
