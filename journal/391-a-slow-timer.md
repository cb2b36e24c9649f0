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

**Tried, and failed.** The bound on each way alone made the worst case 1.8 s, because of the blame. Ignoring round trips that a slow timer has shortened failed on 4 seeds of 18.
Waiting for two hubs' acknowledgements, since a slow hub admits what it then reports too late, failed on 2 of 18, once with 2.2 s.

**Cost.** A correction forgets the links' round trips, which smaller errors now cause too.

## A timer that slows at once

**How it showed.** At half speed, about one seed in six stayed over the limit. An independent model that tested the deadline found 1.8 to 2.2 s at a quarter of the speed.

**Cause.** We printed every stamp, miss and review of the slow peers. The clock was steered once a round by the slow timer itself. So at a quarter of the speed it fell three rounds behind between two reviews, where a lagging clock stamps only two ahead.
Parcels missed round after round, and their publisher gave the hubs up, in the five seconds that the timer's correction took.

**Fix.** In every tick, a peer steers its clock at once if most of the neighbours that have a say are over a third of a round ahead. A minority still cannot move it. Seeds 1 to 40 of `known/slow-timer` and seed 1 of `known/quarter-speed-timers` are now within the limit of a second.

**Tried, and not taken.** Measuring the pace by the faster of the two timers, to correct it sooner, left 2.2 to 2.5 s by itself. A third round of lead, with the hubs kept while the clock lags, added nothing to the two together.

**Cost.** One pass over the neighbours in each tick. All of this is simulated.

**Tests.** `a_timer_that_is_slightly_slow_does_not_push_its_events_back` and the two of `a_timer_that_drops_to_…`, in the lab's `deadline.rs`,
and `a_drift_is_not_taken_for_a_queue_nor_a_queue_for_a_drift` in `net/link.rs`.
