# 2700. A recovery gave up the events of a survivor that its folder never knew

**Found by** an independent model that tested recoveries, as a lead. The model that fixed it reproduced it on real daemons.

**How it showed.** The owner's peer crashed or left, another joined, and all who knew both crashed. After 40 s or 100 s the owner started its folder and recovered the world. That kept 1 of 21 accepted events. With no wait it kept all.

**Cause.** Only the survivor has the other's address, as that of a former member. It had never had an answer there, so its knocks had grown rare, and both roll calls fell into one pause. A peer also did not ask a stranger that had called the roll there.

**Fix.** While its world holds, a peer may knock at each former member once a second. A roll call also asks the strangers that have called one.

**Other design.** To refuse a recovery at a folder that has reached nobody would refuse the usual one, in which all others have died.

**Cost.** A member that names a third party's address and leaves has each peer send one or two knocks of 56 bytes a second there, while the world holds. That is limited to eight such keys and 48 peers.

**What is left.** If the folder has a new address or is not among the last eight who left, and no lasting contact runs, neither side has the other's address. The folder then gets just the messages that it would if the survivor were dead, so no rule can tell. The summary before a recovery says so.

**Tests.** `a_peer_that_holds_keeps_calling_a_former_member_that_it_has_never_reached`, `a_stranger_that_calls_the_roll_is_asked_in_turn` and `known_issue_a_roll_call_misses_a_survivor_if_neither_has_the_others_address`. Real daemons kept 21 of 21 after waits of 40, 55 and 100 s.

**Attacks.** An independent model that tested this on real daemons lost an event when the recovering peer had crashed and was not yet evicted. A peer that holds now keeps calling up to nine voters too (`a_peer_that_holds_keeps_calling_a_crashed_voter…`).
`a_roll_call_dials_a_survivor…` waits until the knocks at its survivor have grown rare, so that survivor is now a contact that is not on the roster. [2890](2890-a-recoverer-that-nobody-kept-calling.md) has three more cases.

**A survivor that tells of a recovery.** An independent model that tested the fixes lost 10 of 11 events on real daemons, at a folder that an earlier recovery had dismissed and that was no longer among the last eight.
The survivor had told it of that recovery, but only a roll call made a peer a stranger that is asked. A true recovery now does too, and the finder's script kept 11 of 11 in three runs of three.
Those calls grow rare as the recovery ages, so a folder that has only just started may still miss them.
The test is `so_is_a_stranger_that_tells_of_a_recovery`. Its first form passed without the fix, since it hid only two kinds of the survivor's messages.

That has a cost. To take a recovery back, the owner must name each player who joined the smaller part, and each refusal names only one. Five such players took six attempts and 51 s on real daemons.
