# 861. A returning seat, a lasting contact and a member that was cut off believed proofs alone

What [622](622-a-timeout-that-turned-into-belief.md) left. **Fixed while the lasting contacts answer. For a lasting contact with no vote, also while they are silent.** All of this is simulated.

**How it showed.** Two seats of three kept their logs, and sealed a second history after the world had grown. The third came back from a restart or a cut, and stopped as `diverged`, though three honest lasting contacts were in reach.
A lying founder misled a returning lasting contact while the others were silent for 3 s.

**Cause.** A member with a seat, and one that had not been restarted, asked no witness. A lasting contact gave up after 3 s, since others that come back with it cannot confirm anything.

**Fix.** [`vetting.rs`](../crates/core/src/sync/vetting.rs), in worlds whose owner has listed lasting contacts.

- A restarted seat *rechecks*, and so does any member that hears a peer after its head has stood still for 30 s. It holds rounds back until its witnesses confirm them or say that its council sits.
  It goes on with proofs alone once most have been silent for 3 s, or have confirmed fewer than 1,024 rounds in 20 s. A seat without whose vote its councils can seal nothing does not ask.
- A lasting contact that is no voter waits for silent witnesses as any guest does. After 3 s it counts itself, so it needs just the majority of the list that newcomers need. It gives up only if those answer, and confirm nothing for 20 s.

**No rule closes the rest without stopping honest worlds.** Let a member come back to a ledger whose council is C, and hear only from a quorum of C, with sound proofs. In one world these are honest, the history is true, and every other peer that it knows of is gone for good.
In another C has ended, its quorum has made that history up, and the honest peers are late. Its disk, its timers and its messages are the same in both for as long as they are late, and the network chooses how long that is.
If it ever delivers in the first world, it delivers the same rounds at the same moment in the second. So each peer either waits without limit for peers that may be gone, or can be misled, and no signature helps, since the liars have every key that the first world uses.
The same goes for witnesses that answer and confirm nothing, since honest ones that are behind do that too.

That leaves only the choice of who waits. A voter that waits can stop the world for good. A running guest that waits would be stopped by any outage that takes most lasting contacts and stalls the world. Those two take the risk.

| Other cure | Why not |
|---|---|
| Recheck with the contacts where no lasting ones are listed. Built, and the stories of waiting and of guests passed | A contact promises nothing, and is usually the founder. Each restart after it has left would cost 3 s, and one that lies could hold a seat back for 20 s |
| Let a voter vote in rounds that it does not deliver | The world goes on, but its own player waits for ever. It is the same choice |
| Renew a recheck's patience with every round, as for a newcomer | Witnesses that confirm slowly could keep seats behind for ever |
| Recheck after any stall of a term | Every short outage of most lasting contacts would last 3 s longer |

**Tests.** In [`old_councils.rs`](../crates/core/tests/stories/old_councils.rs): `two_past_seats_do_not_mislead…`, `nor_one_that_was_only_cut_off`, and the two `…a_returning_lasting_contact…`, which fail without the fix, and `lasting_contacts_delay_restarted_seats_and_cannot_hold_them`.
What is left: `known_issue_two_past_seats_mislead_a_third_whose_lasting_contacts_are_late` and `known_issue_a_lying_founder_misleads_a_returning_guest_that_has_no_lasting_contacts`.
A council of over 64 seats, and one that turns within 30 s of the cut, are not rechecked either. No local check is left for those, or for a world that lists no lasting contacts: the liars' proofs are sound, so only a witness can tell. The table above has what it would cost to ask the contacts, or to ask sooner. To ask in larger councils was not tried.

**Cost.** Three seats are live 5.9 s after a power cut if their only lasting contact is gone, and after 22.7 s if it answers and confirms nothing. They may pay the same at the end of a stall of over 30 s.
A lasting contact with no vote that restarts while half of the list or more is down holds until they are back or it has a ticket. So does one that had a vote and [quit politely](992-players-that-quit-and-cannot-come-back.md).
