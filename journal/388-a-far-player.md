# 388. A player far from all the others could not publish

**How it showed.** A fifth friend, 600 ms from the other four, said `live` and had 86 to 96% of its calls refused (simulated). Real peers showed the same.

**Cause.** Seats wait as long as most of their own links need. Without hubs a publisher made no allowance for distance, so its parcels missed their rounds, again and again.

**Fix.** A peer whose parcels keep missing stamps them ahead by its distance, for a minute. A first try also stamped past the rounds that its neighbours had opened, which made `regressions/slow-and-quiet` stuck.

**Cost.** Its events sort later by that distance, and it misses a few rounds again each minute.

**Test.** `a_player_far_from_all_the_others_can_publish`, among the lab's tests.
