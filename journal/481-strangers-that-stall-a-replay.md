# 481. Strangers that stall a replay

**How it showed.** In simulation, a guest of a lone host came back after 10 s, among strangers that claimed to have history. It was still replaying 15 s later, in spite of [437](437-strangers-that-claim-to-have-history.md).

**The causes.** The host was asked first, but each further piece went to whoever had the most room. When a stranger had stalled the next piece, it went to the next stranger, while the host served later ones.
And a replay aimed at the median of all sources' heads, so strangers that claimed to be one round ahead had it fetch one round at a time.

**The fix.** The piece that is needed first, and any that is late, is also asked of a trusted server: a voter, or a contact for a peer with no roster. A replay aims at the median of those servers' heads.
Others can add up to 16 rounds past the peer's own head, in case the only voter that it still knows is a liar.

To give a voter only the late pieces was rejected on paper: a stranger can refuse a piece just before it is late.

**Tests.** The `strangers_…` stories in [`crowds.rs`](../crates/core/tests/stories/crowds.rs). A newcomer with no roster has no such test.

**The cost.** While followers or new members serve a replay, a voter sends one piece at a time that may be a copy.
