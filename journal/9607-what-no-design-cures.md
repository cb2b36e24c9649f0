# 9607. Holes that no design closes, and those that were left

## One holder of the ticket can split a world for friends

A world that `host` makes promises that the rest play on if one of three crashes. Let the three be the host, a friend and a cheater, and let the host and the friend be out of each other's reach for a while.
The host and the cheater are then as they would be after the friend's crash, and the friend and the cheater as after the host's. Both pairs must go on, and the cheater runs one copy with each. That takes one key, so no limit on a player's keys or addresses helps.

So a safe world must wait for the host, or else for every guest. We built the first as a trial, by naming the host as the only voter, and ran both sides of that run on each design.

| Design | The host's side | The friend's side |
|---|---|---|
| Everyone votes | Goes on | Goes on, so the world splits |
| Only the host votes | Goes on | Halts, as it then does after every crash of the host |

A host that votes alone and hands the vote to all as it quits is the second design while it runs, and the first afterwards. The default stays, since games that follow the manual rely on outliving their host. Ten certified voters bear one cheater, and four do if the world is set for a quarter.

The tests are `known_issue_one_guest_of_three_splits…` and `no_guest_splits_a_world_that_does_not`, both simulated.

## Forged histories

A founder that has been the only voter holds every secret behind a link or a world file from then, and can run a second world with the honest program. A client or a newcomer that hears only that world has the inputs of a true world's second player, so it must follow both or neither ([213](213-a-made-up-world.md)). The same goes for contacts of which most lie while the rest are silent.

Two narrower cases have a cure that was not built.

- A client whose link also names an honest gateway could compare the two chains of trustees. It would have to wait for that gateway, which a liar's own link never names.
- A file of 01a52e50 that names a founder and no founding could be treated as one from before the founding. The lab's swarms join through just such files and one contact, so they need another way in first.

## A newcomer that its contacts stop

Seed 2,782,017 was traced with a debugger. All three newcomers that stop have the true history, and each stops in its audit, on the signed mark of its one lying contact. Its only other contact is a newcomer too.
A newcomer that a liar has misled, and to which its one honest contact objects, gets the same messages, and it must stop ([861](861-members-that-asked-no-witness.md)). An honest objector may have no rival proof left to show ([2402](2402-an-objection-with-no-rival-proof.md)). Going back to `joining` is no cure either, since these newcomers have delivered 88 events.

Forged refusals ([880](880-a-forged-refusal.md)) stop a newcomer only if the forger also drops every true answer, which keeps it out under any rule. To knock for ever would change only the message, and take `wrong_world` from every player with a stale ticket.
A voter that was once misled ([551](551-a-misled-peers-abdication.md)) stays as that entry proves. Its third cure does not pass its test, and was not built.

## Rolled-back disks

**Seed 729076** in ledger version 4 is the loss of [363](363-every-disk-that-had-an-event-goes-back.md). Two of three voters seal rounds 104 to 144 while the third is cut off at 101, and both go back to 103 or earlier.
One notices from its own votes that its disk is old, and the other cannot. All three then vote. They would be in the same state if the second had lost power at round 103, and a world must go on after one old disk and one reboot.

**A fork of a past committee** can only be stopped together with the true world, once it has changed its seats ([510](510-an-old-council-goes-on-beside-its-friends.md)). A warning for committees of over eight needs their signed ends in every checkpoint, and was not built.

**A skip from a fork** ([862](862-a-skip-from-another-history.md)) can be told only by a hash of the true history from between the fork's start and the peer's head. A ledger of bounded size has none for most such stretches. A store of all terms' hashes beside it would do, and was not built.
