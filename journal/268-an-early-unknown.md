# 268. Calls got an early 504 after a recovery

**How it showed.** A live real peer ended calls as `unknown` after about 3 s.

**The cause.** A call that was open at a recovery can no longer be refused, so it ended as unknown when its wait for room expired.

**The fix.** It stays open, until it is sealed or the driver's timeout answers for it. Later calls behind it still expire.

**The test.** `a_live_peer_does_not_give_up…` in [`stories/overruled.rs`](../crates/core/tests/stories/overruled.rs). `a_call_that_was_sealed…` in [`stories/histories.rs`](../crates/core/tests/stories/histories.rs) expected the early `unknown`. It now expects the call to stay open, and then to be accepted once.

**The cost.** The core alone never ends such a call.
