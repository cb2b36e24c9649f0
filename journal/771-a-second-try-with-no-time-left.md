# 771. A call got a second try with no time left for it

**How it showed.** `regressions/crowded-server`, simulated, seed 11: one call took 41 rounds.

**Cause.** It missed its round, and was stamped again at the age of 19 rounds. Calls expire at 20, which leaves 20 for the uplink and the seal. Where votes fill the lines, those took 22.

**Fix.** While such a world is busy, calls expire after 10 rounds, as they do in a throttle. Of 300 seeds, three had hung calls before and one after, which is too few to give a rate. Late deliveries are another matter, and
[still open](542-more-load-than-the-uplinks-carry.md).

**Cost.** None was seen: 13.6% of the calls were accepted, before and after.

**Test.** `a_load_of_several_times_what_the_uplinks_carry_is_refused_and_nothing_is_late`, in the lab's `deadline.rs`, failed without the fix when it was made. That depends on its seeds.
`calls_expire_sooner_only_in_a_busy_world…` in [`admission.rs`](../crates/core/src/publish/admission.rs) does not.
