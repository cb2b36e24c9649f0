# 2920. A brief hold uses up a sponsor's wait

**Found by** an independent model that tested joining, on real daemons, in two runs of three.

**How it showed.** Four of nine voters crashed 18 s after an ordinary join. A newcomer that died before it had a seat then stopped the world.

**Cause.** It came with the bound on [a sponsor's wait](2414-a-newcomer-that-raises-the-quorum.md). The 250 rounds ran from the first hold, even if that had ended with the next heartbeats. What was left of them was too short to evict the dead.

**Fix.** The wait starts afresh once an application can safely be published.

**Test.** `a_brief_hold_does_not_use_up…` in [`next_councils.rs`](../crates/core/tests/stories/next_councils.rs). The fuzzer's seed 2000196 and the scenario `growth` still pass. The fix was not run on real daemons.

**The first cure was too narrow.** A hold whose application was dropped, or sealed through another sponsor, still counted toward the next wait. We found that by reading, and both forms then stopped a simulated world.
The sponsor now keeps the application that it last held, and asks in each round whether that would still be unsafe. The wait ends when it would not. To end it with the application would undo the bound, since each is held for only 12 rounds.
The test is `nor_does_a_hold_whose_application_is_dropped…`.
