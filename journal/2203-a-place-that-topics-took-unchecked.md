# A client of topics took a place unchecked

**Found by** an independent model that tested clients, gateways and topics.

**How it showed.** It resumed after a place of a lost run, and missed events. It also called a true place `given_up`, which a client of the whole stream had made from a checkpoint's hash.

**The cause.** It compared checksums only if one of its own events was at that very position.

**The fix.** It compares the place with the first proved round with topics that reaches it. A difference proves nothing, since the place may be in a round with no topics. So the client then takes the whole stream until it has passed the place. A start at a checkpoint now hands out the event's own checksum.

**The test** is `a_client_of_a_topic_tells_a_true_place_from_a_false_one_in_any_round`, in `crates/client/tests/stories`.

**The cost** is a checkpoint and the rounds after it, for such places alone. If no gateway retains those, the client gets a `lost` gap, as a member's reader does.

**A place with no checksum** was still served after a restored backup, although a member refuses it. A client now ends with `checksum_needed` if the ledger at that position says that a folder was trusted. A client of topics takes the whole stream until then, at the same cost.
The tests are `a_client_serves_no_place_without_a_checksum_after_a_restored_backup` and `a_bare_position_is_served_until_a_backup_is_restored_and_is_then_refused_with_words`.
