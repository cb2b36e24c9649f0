# 1422. Restarted seats wait twice

**Cured in [1840](1840-redrafts.md#restarted-seats),** by the change below. When 70% of 70 seats lose power for a second, the world [stops for 3 to 7 s](1120-attacks-on-votes-of-several-rounds.md). All runs here are simulated.

**One cause.** A restarted seat votes before its fence once its head has stood still for 1.5 s. Its head first moves, by the proofs of rounds that were sealed just before the power went, and the wait starts again.
On seed 3, a seat that was back at 7.0 s cast its first new prevote at 9.6 s. The open rounds are then contested, since the restarted seats lack their parcels.

**The hung calls are another matter.** Those that we looked at came some 8 s after the reboot, and each of their five tries was answered `unknown` at once. A peer that is still before its fence answers a keyed call so.

**A cure that is not yet in.** In `bfb7f420`, a seat of a large council counts the wait from the end of the oldest awaited round, if that was open about when the seat started. These are seeds 1 to 7.

| Build | Longest stop: mean, worst | Seeds with a stop over 4 s or a hung call |
|---|---|---|
| `2d3fcfe5` | 4.1 s, 6.7 | 2 |
| That with `bfb7f420`, which also has [two rules for hubs](1421-after-a-third-is-lost.md#what-is-left) | 3.1 s, 3.4 | 0 |

It was taken back because it changes when a log that may be old gets to vote, and neither the stories of old copies nor the fuzzer had been run with it. The change is the five lines in `restart/outrun.rs`.

Since [1620](1620-rounds-that-mute-hubs-strand.md), those seeds stop for under 4 s without it.

**Test.** `a_world_goes_on_within_40_rounds_after_most_of_a_large_council_has_rebooted`, in the lab's [`deadline.rs`](../crates/lab/tests/deadline.rs).
