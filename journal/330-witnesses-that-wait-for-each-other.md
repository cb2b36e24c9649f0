# 330. Peers that were each other's witnesses waited for ever

**How it showed.** Two of three simulated lasting contacts that were away past retention both held. Two real newcomers that each named the founder and the other never joined.

**The cause.** Each needs both of its two witnesses, and one that is waiting too names nothing.

**The fix.** The lasting contacts now get in on [the word of their last council](327-the-last-council-as-a-root.md).

**Still open: the newcomers.** No fix is possible from what they are given. One of two contacts may lie, and a newcomer sees the same if the one that names a checkpoint is the liar.
The status now asks for contacts that have joined, or a checkpoint. Seeds 5720055 and 84080136 of the fuzzer end with newcomers that lack a majority of their contacts.

**A seat that has lost its log is such a newcomer.** In seeds 9106005 and 9106013 of `fuzz --old-disks`, one of two seats starts with an empty disk, and its only contact is a peer that never joined.
The other seat has an old disk and is not among its contacts, so the first waits to join and the second holds for it. Both seeds end the same way in the last release.

**The test.** `two_lasting_contacts_that_were_away_together_come_back` in the lab's `fuzz` tests. `known_issue_two_newcomers_join_that_each_name_the_founder_and_the_other` in [`stories/returning.rs`](../crates/core/tests/stories/returning.rs).
`known_issue_a_world_goes_on_when_a_seat_that_lost_its_log_names_only_a_newcomer`, beside it, shows the world holding, and that a ticket ends that.

**The cost.** None.
