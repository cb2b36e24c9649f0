# 385. Peers went back to hubs that they had found to be liars

**How it showed.** Simulated: `hubs-lie` among 500 peers at the full rate, seed 4242, had 1,007 hung calls later than 10 s after the lying began, even with [383](383-three-near-liars.md) fixed.

**Cause.** One certificate cleared all of a peer's doubt of the hubs: its own as a standby, a feeder's, or one from a single honest hub.

**Fix.** Only a hub's certificate counts for the hubs, and a peer that shuns five hubs does without them. That run then had 2 such calls. It takes 15 minutes, and was not repeated on the final code.

**Cost.** Five bad hubs near a peer keep it gossiping until the council changes.

**Test.** `doubt_of_the_hubs_outlasts_a_feeders_certificate_and_one_honest_hub`, in `net/hubs.rs`.
