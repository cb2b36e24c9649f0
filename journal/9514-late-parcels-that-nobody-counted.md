# 9514. Late parcels that nobody counted

**The problem.** A parcel that comes after its round has left memory is looked up in the log ([2416](2416-late-events-across-a-stop.md)). If too many wait, the read fails or the log lacks the round, it was dropped with no trace.

**The change.** The counter `unjudged_parcels` now has each of those.

**Why it is no gap.** Until it is looked up, such a parcel may as well be a copy of a delivered one, or a forgery. A gap for it would be false, which [4003](4003-no-vote-against-a-proof.md) has cured and the lab's checker refuses. Any bound on the queue can be passed, and with none a stranger fills the memory. So this stays a known issue. Its events were never accepted, and their publisher signs them again.

**Test.** `each_late_parcel_of_a_flood_is_reported_or_counted_as_unjudged`.
