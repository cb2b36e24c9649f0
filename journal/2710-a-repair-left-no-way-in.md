# A repair left a peer with no way in

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** With 1 MiB of retention, a recovery gave up 250 events of 16 kB. The repair left nothing of the log, and the next start exited with "a new peer needs a way in", although every member ran at its old address.

**Cause.** Since [415](415-a-way-back-into-another-world.md), a repair removed `way-back` and `way-in`, whose checkpoints may have been given up. With the log gone too, the folder named nobody. A daemon that repairs itself passes on the members that it hears, so from reading it was exposed only if it heard none.

**Fix.** A repair forgets the checkpoints and marks, and writes the given contacts and the noted members to `way-in` as bare contacts. The log still has the recoveries, by which the peer refuses a checkpoint that was given up.

**A cure that failed.** To keep only the noted members. On real daemons two repaired peers had noted only each other, and waited with `lone_contact`.

**Limit.** Such a peer is a newcomer with no ticket. If most of those members have gone, it may wait, and its status then asks for a contact. Contacts that the player gives replace them. `known_issue_such_a_peer_waits_if_those_members_have_gone` shows the wait.

**Tests.** `a_peer_of_whose_log_a_repair_leaves_nothing_joins_through_the_members_that_it_knew`. The test of 415 demanded the refusal to start. It now demands that the peer takes nothing from a member that still has the given-up history.

**A regression.** An independent model that tested recovery found it on real daemons. A peer had joined in rounds that were given up, and the start of its log stood. Repaired, and started with no contact, it waited as `contacts_silent`, where 427adc4f was live in 6 s.
Its log showed no membership, so the kept contacts became its witnesses, and they had gone. A repair now keeps contacts only if none of the log stands. The test is `a_repaired_peer_whose_join_was_given_up_does_not_wait_for_members_that_have_gone`.
The test of 415 also demands that the repaired folder names no checkpoint and no mark, which does not depend on time.

**A peer that repairs itself** had the same wait, as an independent model that tested the fixes found on real daemons. It starts again with the contacts of its last run, and without its ticket's checkpoint, so those became bare witnesses.
To drop them would lose the only addresses that work if the recovered peer has gone. So after 5 s of `contacts_silent` it goes by the roster in its log, as it would if it were started with no contact, and the two then take turns.
A start by hand with `--join` still waits for those contacts, since its player may have chosen them because the log is not to be believed (`known_issue_one_that_is_repaired_by_hand…`).
The test is `nor_does_one_that_repairs_itself_and_was_given_those_members_as_its_contacts`.

An independent model that tested the turns saw a repaired peer that was cut off say `folder_is_copy` for about 3 s at each swap of its contacts. That was not traced.
