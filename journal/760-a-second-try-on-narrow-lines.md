# 760. On narrow lines a call was stamped again too late

**How it showed.** Simulated. `regressions/crowded-server` had one or two hung calls on about one seed in a hundred, which [542](542-more-load-than-the-uplinks-carry.md) left untraced. Seed 11 came to be one, and failed a test.

**Cause.** In both seeds that we traced a parcel missed its round, and its publisher learned that 18 or 19 rounds after the call. A call expires after 20, so it was stamped again, and that took another 22 to 24.
The expiry leaves 20 rounds for the lead and the seal, which is too little on these lines under load.

**Fix.** A call expires after 10 rounds while the world is crowded and the votes leave its uplinks less than 50 kB/s for events. It already did so in a flood. The call is then refused as busy, and can be retried.

| Seeds 0 to 299 | Runs with a hung call | Runs with a miss | Accepted |
|---|---|---|---|
| Before this and [660](660-calls-hang-after-a-pause.md) | 3 | 1 | 13.6% |
| After | 1 | 1 | 13.6% |

**Cost.** In such a world a call that misses its round is refused more often, and stamped again less often.

**Still open.** In seed 13 the newcomer goes `live` 9 rounds behind, takes a burst of calls, and falls back to 26 rounds behind: 17 calls hang. Seed 237 has late deliveries before and after, and was not traced.

**Test.** `a_load_of_several_times_what_the_uplinks_carry_is_refused_and_nothing_is_late`, in the lab's `deadline.rs`, fails on its seed 11 without the fix.
