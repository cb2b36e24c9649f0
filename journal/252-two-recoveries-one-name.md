# 252. Two recoveries got one name

**How it showed.** In simulation both sides of a healed cut stayed live in "the same" history, with different events.

**The cause.** An earlier recovery had been dated ahead, so each of the next two was named one more than that.

**The fix.** Such a name also adds the owner's clock, in seconds. Milliseconds would put it decades ahead, where it would stand over every later recovery that had not heard of it.

Two that were signed in one millisecond, or in one second after one that was dated ahead, still shared a name. So each millisecond now has 2,048 names, and a hash of the date, the peer and its head picks one.
More would not fit the 53 bits that JSON carries exactly. For the one such pair in 2,048 that is left, peers compare the recoveries themselves, which each side sends to those whom it dismissed.
The side whose recovery sorts first stops as `diverged`, [for good](520-a-restart-undid-a-stop.md), and must join again with a new folder. A [checksum](253-a-bookmark-in-other-events.md) tells its readers.

**The tests.** `two_recoveries_have_two_names…`, `two_recoveries_that_are_signed_at_one_instant_have_two_names` and `one_side_stops_if_two_recoveries_get_one_name_all_the_same` in [`stories/overruled.rs`](../crates/core/tests/stories/overruled.rs), all simulated.

**The cost.** A name is no date, and takes two more bytes in each vote and heartbeat. One that follows a recovery that was dated ahead is about three weeks further ahead.
