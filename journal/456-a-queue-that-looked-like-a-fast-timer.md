# 456. A filling downlink looked like a fast timer

**How it showed.** In a simulated trace of [390](390-more-than-the-downlinks-carry.md), a peer with a true timer ran at about half speed, just when it had fallen behind. It took its neighbours to be 10 ms away, and asked for everything again too soon.

**Cause.** While a downlink fills, every neighbour's heartbeats come further apart than they were sent. Two reviews of that passed for a fast timer.

**Fix.** A timer that is off changes the delay on the way out as well, by as much and in the other direction. A link's reading now counts as a true pace unless a quarter of it shows there.

**Test.** `a_downlink_that_fills_does_not_look_like_a_fast_timer`, in `net/link.rs`. **Cost.** None was measured: `known/slow-timer` gave the same skew on seeds 1 to 8.
