# 334. Joiners that died were given seats

**How it showed.** Nine simulated joiners died, a friend joined, and the host quit politely. The friend held: one of the council's ten seats answered.

**The cause.** The dead were never evicted, since that takes a quarter of their watchers, who were the other dead. With so few ready, the next council was drawn from all voters. The leaver counted only the ready ones.

**The fix.** Against a joiner, a quarter of the ready watchers is enough. In a large world one that is not ready after 300 rounds is evicted. A leaver counts joiners as seats if the draw would.

**The test.** `nine_that_die_while_joining_are_never_seated`, `a_host_that_quits_just_after_nine_died_while_joining_does_not_hand_over_to_them` in [`stories/leaving.rs`](../crates/core/tests/stories/leaving.rs). Also [`host-quits-in-a-rush`](../scenarios/regressions/host-quits-in-a-rush.toml).

**The cost.** A slow joiner may be evicted, and applies again. A host that quits in a rush of joins waits longer. An application that is sealed just after its leave is still not counted.
