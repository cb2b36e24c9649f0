# 243. A busy publisher forgot young keys

**How it showed.** At a real peer a retry, 6 s after its first call, was accepted at position 135,002 as well as at 1.

**The cause.** The table dropped keys past 131,072 however young they were, and a retry then passed for a new call.

**The fix.** No key is dropped before its time. While the table and the open keyed calls fill that room, new keys are refused as `busy`, with the time until there is room. A showdown then publishes without a key.

We first counted only delivered keys. The calls in flight then overran the limit by tens of thousands.

**The test.** `a_publisher_with_no_room_for_more_keys…` in [`stories/keys.rs`](../crates/core/tests/stories/keys.rs), and `a_peer_with_no_room_for_more_keys…` in [`games/showdowns.rs`](../crates/murmuration/tests/games/showdowns.rs).

**The cost.** One peer can keep up 218 keyed events a second. The C#, Python and Node.js packages put a key on every event, so that is their limit over ten minutes.
