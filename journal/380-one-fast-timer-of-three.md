# 380. One fast timer among three sped up world time

**How it showed.** With one timer of three at twice the speed, world time ran 1.5 to 1.8 times too fast at every peer, simulated and real. A guest with no vote could do it to its host.

**Cause.** A clock steered toward the median of its neighbours' and left its own out. Of two values the median is the higher, so both honest peers followed the fast one.
The fast one counted its own pace twice, tied with the other two, and was never corrected.

**Fix.** The peer's own clock and pace make each count odd. In a small world, followers have no say in the clock.

**Limit.** Of two voters nobody can tell which timer is right: each sees just what it would see if the other were wrong. [The manual](../docs/rules.md#world-time) says so.

**Test.** `one_fast_timer_of_three_does_not_speed_up_world_time`, in the lab's `deadline.rs`: 688 rounds in 48 s before, where 528 are allowed. No cost was seen.
