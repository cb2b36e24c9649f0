# A client of topics took a place unchecked

**Found by** an independent model that tested clients, gateways and topics.

**How it showed.** It resumed after a place of a lost run, and missed events. It also called a true place `given_up`, which a client of the whole stream had made from a checkpoint's hash.

**The cause.** It compared checksums only if one of its own events was at that very position.

**The fix.** It compares the place with the first proved round with topics that reaches it. A difference proves nothing, since the place may be in a round with no topics. So the client then takes the whole stream until it has passed the place. A start at a checkpoint now hands out the event's own checksum.

**The test** is `a_client_of_a_topic_tells_a_true_place_from_a_false_one_in_any_round`, in `crates/client/tests/stories`.

**The cost** is a checkpoint and the rounds after it, for such places alone. If no gateway retains those, the client gets a `lost` gap, as a member's reader does.

**Still open.** After a restored backup a client serves a place that has no checksum, which a member refuses: `known_issue_a_client_serves_a_place_with_no_checksum_after_a_restored_backup`.
