# 3062. World time runs slow while the delay swings

**Open.** An independent model that tested recovery and clocks found it, with three real daemons whose timers were true. All paths took 200 ms longer for one second in two.
Every peer stayed `live` and every call was accepted, but world time lost 26 s in 90. It lost the same at `427adc4f`, and 1 s with a steady delay.

**Cause.** A peer reads a neighbour's clock from a heartbeat, and adds half of the smoothed round trip. That rises by eighths, but falls at once.
After each rise, every peer thus finds all the others behind, and sets its own clock back. The others then follow it. No fall makes that up.

We printed each step of one simulated peer's clock, in [`swinging-delay`](../scenarios/known/swinging-delay.toml). In one swing it stepped back by 98, 74 and 71 ms, while its smoothed round trips crept from 40 to 150 ms and the true ones were about 240.
At the fall it did not move. Over the run it went back by 5.0 s and ahead by 0.6.

| Simulated, seeds 1 to 3 | Rounds in 48 s |
|---|---|
| A steady delay | 480 |
| A swinging delay | 432 |
| The same, with round trips not smoothed at all | 480 |

**Tried.** The last row confirms the cause, and is no fix, since timeouts need the smoothed figure. The thing to try is to date a heartbeat by its own round trip, with a bound for one that waited out a pause.
That was not built. It changes every simulated run, and [the last change to the clock](391-a-slow-timer.md#a-cure-that-was-taken-out) had just been taken out for the fault tests that then failed.

**Test.** `known_issue_world_time_runs_slow_while_the_delay_of_every_path_swings`, in the lab's `deadline.rs`.
