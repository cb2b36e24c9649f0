# 8003. A friend who had just come back could not take over

**Who found it.** An independent model that tested the core. A friend came back, the host quit, and the friend quit 2 s later. It then could not reopen the world. A returning voter also took 6 to 9.3 s from `live` to its seat, where 4 to 7 are promised.

**The cause.** After [a return](7501-a-return-needs-no-window.md) a peer is live at once, but it changed nothing in its own entry until its fence, 32 rounds later. So it said neither `Ready` nor that it was serving, and the host had nobody to hand over to.

**The fix.** It says both as soon as it may publish. Its first seat is more than a window after `Ready`, and so past its fence.

**The trap.** With only that, the same fault appears in the other order. The friend quits first, is a candidate, and may not ask to leave before its fence. The host then quits as the last, and needs the friend to reopen.
The leave waited because an application is valid for 64 rounds, and must not outlast the vote key that a leaver erases. The peer now waits for just that condition, and dates a return's application 16 rounds back, so that it is met before a leaver has finished listening.

**What it costs.** A return must be sealed within 48 rounds of its peer's head in place of 64, or the peer applies again.

**The tests** are in [`returns.rs`](../crates/core/tests/stories/returns.rs), with both orders of quitting at four places in a term.
