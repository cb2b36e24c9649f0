# 330. Peers that were each other's witnesses waited for ever

**How it showed.** Two of three simulated lasting contacts that were away past retention both held. Two real newcomers that each named the founder and the other never joined.

**The cause.** Each needs both of its two witnesses, and one that is waiting too names nothing.

**The fix.** The lasting contacts now get in on [the word of their last council](327-the-last-council-as-a-root.md).

**The newcomers.** We first held that no fix is possible, since the one contact that names a checkpoint may be a liar. But three servers that are each given the other two are plain use, and the advice, to name only the founder, took the same risk by hand.
A newcomer now tells its callers whom it waits for. If that leads only to a peer's own contacts, the peer [needs all the others, and not those newcomers](1260-trustees-and-handovers.md#newcomers-that-name-each-other).

**Safety.** The new way is taken only if every contact but those newcomers agrees, so one honest contact blocks a false history, even by its silence. So does an honest contact of any of those newcomers.
A liar gains less by calling itself a newcomer than by saying yes. So a group is misled only if every peer outside it that any of its honest members names is a liar. Such a group could never have learnt the true history.
**It used to wait for ever, and is now misled,** as one newcomer with those contacts always was. It then counts among the liars for whoever names it.

| Option | Verdict |
|---|---|
| Leave out any contact that has not joined, perhaps after a wait | It may have an honest contact of its own, which is only slow. Not built |
| Take a majority of the rest | Two liars would outvote an honest contact, among five. Not built |

**Still open: a peer whose contacts lead to nobody that has joined, or only to peers that it does not name.** A seat that has lost its log can be one. In seeds 9106005 and 9106013 of `fuzz --old-disks`, one of two seats starts with an empty disk, and its only contact is a peer that never joined.
The other seat has an old disk and is not among its contacts, so the first waits to join and the second holds for it. Both seeds end the same way in the last release.

**The test.** `two_lasting_contacts_that_were_away_together_come_back` in the lab's `fuzz` tests. [`stories/fellows.rs`](../crates/core/tests/stories/fellows.rs) has groups of up to twelve, and a lying founder. `two_newcomers_join_that_each_name_the_founder_and_the_other` in [`stories/returning.rs`](../crates/core/tests/stories/returning.rs).
`known_issue_a_world_goes_on_when_a_seat_that_lost_its_log_names_only_a_newcomer`, beside it, shows the world holding, and that a ticket ends that.

**The cost.** The risk above. An earlier release ignores the longer list, and is waited for as before.
