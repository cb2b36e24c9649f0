# 296. Parcels in the feed

**How it showed.** With real peers, one member that published pieces of no event made each peer grow by 0.5 MB a second, to 268 MB after eight minutes.

**The cause.** The feed weighed a block by its events, and a block holds its parcels whole.

**The fix** weighs the parcels. **Tests:** `parcels_that_deliver_nothing_count_toward_what_the_feed_keeps`, and with real peers `pieces_that_no_event_ends_do_not_stay_in_memory`, which is run by hand.

**The cost.** Readers go to the log a little sooner.
