# 622. A peer believed an unconfirmed replay when its witnesses were late

What [550](550-a-founder-that-turns-liar.md) left. **Fixed for newcomers and returning guests. Open for members that the world may need.** [861](861-members-that-asked-no-witness.md) has since narrowed that.

**How it showed.** In simulation a lying founder served a second history of its time alone. A returning guest, or a newcomer with a ticket or with no lasting contacts, delivered it if its honest witnesses were out of reach for 3 s.

**Cause.** After 3 s of silence, or 20 s with nothing confirmed, such a peer went on with proofs alone.

**Fix.** [`vetting.rs`](../crates/core/src/sync/vetting.rs). It waits, and its status asks for a fresh ticket. So that a ticket works when the lasting contacts do not, a peer that was given a checkpoint has three panels of witnesses:
the lasting contacts, its contacts, and the first contact alone, which in a ticket is the issuer. The timeouts now only choose among those, and it always needs a majority of one.

**Who still goes on with proofs alone.** For each of these, waiting would stop an honest world, or a guest's every restart, for good. Each has a story that needs the exception.

| A member that | Why it cannot wait |
|---|---|
| Is a voter in its own ledger, or has lost its log and has a `way-back` | It may have a seat by now, and the world may hold for it while the lasting contacts are gone |
| Is a lasting contact | Those that come back together know that they are behind, and would wait for each other |
| Has only the founder for a lasting contact | A host lists itself with no promise to stay. And the founder's word is no check on the founder |

**Why no rule does better for them.** Take two worlds. In one the member's last council is honest and serves the true history, and its witnesses are gone for good. In the other that council lies, and the witnesses are only late.
Until they answer, the member gets the same messages in both. If it ever goes on in the first, it is misled in the second. So each kind of peer must either wait or take the risk, and we chose the risk only where waiting stops more than one join.
A member with no lasting contacts has nobody to wait for. One that was only cut off is fed in real time, as by a sitting council that lies, so it would have to have every round confirmed. This is the long-range attack on weak subjectivity.

An issuer that lies could as well put a false checkpoint in its ticket, so nothing is lost by believing it. A ticket's other contacts are members that the issuer hears from. Most of them must be honest, as before in a world with no lasting contacts.

| Other cures | Why not |
|---|---|
| Most of a ticket's contacts, and not the issuer alone. Built | A checkpoint no longer helped a newcomer of whose two contacts one was gone, and guests that are listed in a ticket could bar its holder |
| Any one contact of the ticket | The founder is usually one of them |
| A ticket that pins the replay with the hash of its issuer's head | It says nothing of the councils from then on, and a host's first ticket is from its time alone. The witnesses are needed all the same |
| New vote keys for each council | A liar keeps the old ones |

**Tests.** [`old_councils.rs`](../crates/core/tests/stories/old_councils.rs), simulated: the two `…however_late_they_are`, `…a_returning_guest_whose_lasting_contacts_are_silent`, and those of the panels and the exceptions. `known_issue_a_lying_founder_that_issued_the_ticket_misleads_while_lasting_contacts_are_silent` shows what is left.
The limits of 550 for witnesses that are behind without knowing it, for councils of over 64 seats, and for a second proof within 48 rounds also stand.

**Cost.** A newcomer needs its contacts until it has caught up, where it needed them only to start. A ticket needs its issuer or most of its contacts, where any one did. A guest with no vote that restarts while most lasting contacts are down holds until they are back or it has a ticket.
Two tests that had passed then needed a fresh root. [730](730-a-ticket-that-outlives-its-issuer.md) has restored them, with a mark in the ticket after all. [731](731-a-first-contact-taken-for-an-issuer.md), [732](732-a-guest-that-waited-for-its-host.md) and [733](733-a-restart-before-the-join.md) are three more bugs of this fix.
