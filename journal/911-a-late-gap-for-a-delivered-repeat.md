# 911. A `late` gap for an event that its round delivered

A hole in the fix of [823](823-two-more-late-events-with-no-gap.md). **Fixed.**

**How it showed.** In a story. A publisher's first parcel was lost, so it stamped that and the second again, for the same round. The round delivered both events, and a peer that had never seen the lost parcel reported a `late` gap.

**Cause.** The second parcel's first stamping was sealed, and void behind one that was left out. Every such parcel was reported.

**Fix.** It is not reported if the ledger has counted another for its sequence number.

**Test.** `a_void_parcel_is_not_reported…` in [`stories/late.rs`](../crates/core/tests/stories/late.rs).

**Cost.** None. An event that a *later* round delivers under a new ID is still reported, as is a parcel that was itself left out.

## What held

823 also made a late parcel's signature depend on its own round's anchor. That decides only whether a gap is reported: for an open round, the signed bytes are the same as before.
A story in [`attacks.rs`](../crates/core/tests/stories/attacks.rs) sends the parcels of a given-up history every second for 90 s after the recovery. None is delivered or reported.
