# 701. A replay delivered an event that nobody broadcast

**How it showed.** In a story. A lone seat sealed a parcel in a follower's name, signed with its own key. Another follower came back, replayed that round, and delivered the event.

**Cause.** A replay took a round's proof in place of its publishers' signatures, to save time. So the second promise rested on the council.

**Fix.** A replay checks every signature, in batches of 64. A round with a false one counts as a lie of its server, whatever proof it has.

**Test.** `a_council_of_liars_cannot_make_a_replay_deliver_what_nobody_broadcast` in [`stories/signatures.rs`](../crates/core/tests/stories/signatures.rs).

**Cost.** About 27 µs a parcel, going by the earlier measurement of batches, so up to 54 ms for each second of history at 2,000 events a second. The simulator charges that. It was not measured on real peers.
A peer that is served such a round by everyone stays `catching_up`.

**What it does not cure.** A false checkpoint can name any roster. But an event names its publisher's key, so even there none is delivered that this key did not sign.
