# 331. Nobody joins without a checkpoint while most lasting contacts are silent

**How it showed.** In a simulated world that ran well, newcomers stayed `joining` for as long as two of three lasting contacts were frozen.

**The cause.** A newcomer's only witnesses are the lasting contacts, and each must answer afresh.

**The fix, in part.** After 20 s a newcomer whose file names the founding [replays from there](213-a-made-up-world.md), which takes nobody's word.

**It is open** once nobody retains the world's first rounds, and for a file from before the founding. A ticket lets the newcomer in, and the status says so. To believe its own contacts after a wait would let whoever silences two machines lead it into a false world.
Lasting contacts could instead sign each checkpoint as it is written, and any member could hand those signatures on. That bridges a silence as long as the logs reach. It needs a bound on a signature's age, and peers have no shared clock for one.

**The tests.** `a_newcomer_replays_from_the_founding_while_two_of_three_lasting_contacts_are_silent` in [`stories/founding.rs`](../crates/core/tests/stories/founding.rs). What is open: `known_issue_a_newcomer_joins_while_two_of_three_lasting_contacts_are_silent` in [`stories/returning.rs`](../crates/core/tests/stories/returning.rs).

**The cost.** Such a newcomer relies on every council since the founding, the founder first, as one that joins a short history always has.
