# 331. Nobody joins without a checkpoint while most lasting contacts are silent

**How it showed.** In a simulated world that ran well, newcomers stayed `joining` for as long as two of three lasting contacts were frozen.

**The cause.** A newcomer's only witnesses are the lasting contacts, and each must answer afresh.

**A cure that we took back.** After 20 s a newcomer [replayed from the founding](213-a-made-up-world.md), which seemed to take nobody's word. But the founder alone can sign a second history from there, by lying or
with an old disk, and in simulation a newcomer then delivered it.

**It is open.** A ticket lets the newcomer in, and the status says so. To believe its own contacts after a wait would let whoever silences two machines lead it into a false world.
Lasting contacts could instead sign each checkpoint as it is written, and any member could hand those signatures on. That bridges a silence as long as the logs reach. It needs a bound on a signature's age, and peers have no shared clock for one.

**The tests.** `a_founder_cannot_lead_a_newcomer_into_a_second_history…` in [`stories/founding.rs`](../crates/core/tests/stories/founding.rs). What is open: `known_issue_a_newcomer_joins_while_two_of_three_lasting_contacts_are_silent` in [`stories/returning.rs`](../crates/core/tests/stories/returning.rs).
