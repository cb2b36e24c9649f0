# 2523. A refused ban of one of the last two voters takes effect

**Found by** an independent model that tested the fixes to bans, on real daemons, in two runs of two.

**How it shows.** Both of two voters are banned at once, each through the other's peer. One ban is refused, since it would remove the last voter. That player's daemon exits all the same when a third joins.

**Cause.** The refusal comes after the ban has been published and sealed.

**Fix.** In ledger version 2, a ban of the last voter is void even if it is sealed, so the refusal is true.
Confirming such a ban, with word that it waits for another voter, was not built: a confirmed ban would then not hold.

**Test.** `of_two_bans_of_the_last_two_voters…` in [`dates.rs`](../crates/core/tests/stories/dates.rs).

**What is left.** A world in version 1 still has the fault (`known_issue_in_version_1_the_refused_one_takes_effect`). A refused ban that was published bears the owner's signature, so a modified peer could publish it again later.

[4001](4001-a-bans-last-round.md) takes up what this leaves open.
