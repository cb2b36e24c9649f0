# 383. A publisher gave every parcel to the same three liars

**How it showed.** Simulated: with lying hubs, the busiest publisher said `live` and had almost nothing accepted. In `known/hubs-lie-in-a-drawn-council`, 237 calls hung later than 10 s after the lying began.

**Cause.** It gossiped because the hubs had failed it. With a backlog each parcel got three copies, which always went to the first three relays, and liars rank first by claiming good lines.
One lost parcel voids all that follow, so it stamped everything again, and the backlog stayed.

**Fix.** A publisher scatters its own parcels over all its relays. Letting listeners ask without waiting for their parents was tried, and did not help.

**Cost.** Some first pushes go to far links.

**Still open.** Calls hang in the first seconds after all hubs begin to lie, until the standbys have sealed the rounds that were open. That scenario had 0, 0, 5,480 and 901 such calls on seeds 1 to 4.
Most had waited for room, and were then stamped far ahead. Since that lead counts against a call's expiry ([392](392-calls-that-hang.md)), seed 4 has none in 14 s where it had 1,919, and seed 5 has 2 where it had 5.
`hubs-lie` allowed 300 hung calls, and allows none again. At 500 peers and 100 calls a second, as the checks run it, seeds 1, 2, 3 and 7 had none.

**Tests.** `the_busiest_publisher_gets_past_three_near_links_that_relay_nothing` and `no_call_hangs_after_all_hubs_begin_to_lie`, in the lab's `deadline.rs`.
