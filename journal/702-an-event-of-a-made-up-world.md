# 702. An event that was published in a made-up world was delivered in the true one

**How it showed.** By reading, in [99](99-attacking-the-council.md#what-is-left), and then in a story. A liar took a parcel that a misled peer had published, and handed it to the true world, where its round, slot and sequence fitted.

**Cause.** A parcel was signed for the world's ID, which a made-up history shares.

**Fix.** A parcel of events or changes is also signed for its round's anchor, as a vote is. A false checkpoint can give its own two terms the true anchors, but a peer publishes nothing before its fence, which is after those.

Logs of older versions have parcels that name no anchor, and a replay [now checks them](701-a-replay-that-checked-no-signature.md). So such a signature is still accepted. That gives a liar nothing, since no honest peer makes one any more.
Hellos and suggestions name no anchor either. They hold no event.

**Test.** `an_event_that_was_published_in_a_made_up_world_does_not_count_in_the_true_one` in [`stories/signatures.rs`](../crates/core/tests/stories/signatures.rs).

**Cost.** The protocol is `murmuration/8`. No byte is added. A forged parcel, or one that names no anchor, is checked twice.

**What is left.** Two histories share their anchors for up to 64 rounds after they part. To part from the true one that lately takes a council beyond the bound.
