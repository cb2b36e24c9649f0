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

## A cure that was taken out

**How it showed.** At half speed, about one seed in six stays over the limit. An independent model that tested the deadline found 1.8 to 2.2 s at a quarter of the speed.

**Cause.** We printed every stamp, miss and review of the slow peers. The clock is steered once a round by the slow timer itself. So at a quarter of the speed it falls three rounds behind between two reviews, where a lagging clock stamps only two ahead.
Parcels miss round after round, and their publisher gives the hubs up, in the five seconds that the timer's correction takes.

**The cure,** in `d682207a`. In every tick, a peer steered its clock at once if most of the neighbours that have a say were over a third of a round ahead.
Seeds 1 to 40 of `known/slow-timer` were then within the limit of a second. So was seed 1 of a world of 200 in which a twentieth of the timers dropped to a quarter of their speed.

**Why it was taken out.** It also acted in worlds whose timers were all true, as after a stall, and five simulated tests failed with it.

| Test | With the cure |
|---|---|
| `a_world_goes_on_within_40_rounds_after_most_of_a_large_council_has_rebooted` | On seed 7 the world stopped for 4,347 ms, where 4,000 are allowed |
| `a_large_world_whose_machines_lose_cores_slows_down_and_recovers` | Two calls hung |
| `no_call_hangs_after_all_hubs_begin_to_lie` | One call hung |
| `other_worlds_that_were_once_stuck_recover` | The fuzzer's seed 5771644 was stuck |
| `known_issue_a_patient_flood_slows_a_small_world_whose_machines_run_games` | It no longer failed |

None was traced, so we do not know whether the cure did harm, or only gave those seeds other runs. Another model also measured two real voters on very jittery lines: they ran 4 to 5% fast with it, and 1 to 3% without.

**Also tried.** Measuring the pace by the faster of the two timers, to correct it sooner, left 2.2 to 2.5 s by itself. A third round of lead, with the hubs kept while the clock lags, added nothing to the two together.
A narrower cure acted only for 10 s after three reviews running had each moved the clock over half a round ahead. It never acted in the table's first two tests, which passed. But the fourth still failed, and the timers at a quarter of their speed had 1,099 ms.
