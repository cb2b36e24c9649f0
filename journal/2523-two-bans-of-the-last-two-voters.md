# 2523. A refused ban of one of the last two voters takes effect

**Found by** an independent model that tested the fixes to bans, on real daemons, in two runs of two.

**How it shows.** Both of two voters are banned at once, each through the other's peer. One ban is refused, since it would remove the last voter. That player's daemon exits all the same when a third joins.

**Cause.** The refusal comes after the ban has been published and sealed.

**Still open.** No cure has been tried. A sealed ban could be confirmed, with word that it waits for another voter.

**Test.** `known_issue_one_of_two_bans…` in [`dates.rs`](../crates/core/tests/stories/dates.rs).
