# 730. A newcomer waited for witnesses that had gone for good

A bug of the fix of [622](622-a-timeout-that-turned-into-belief.md). **Fixed for worlds that list no lasting contact, or only their host. Open if the replay is long.**

**How it showed.** On real peers a guest's ticket did not let a friend in once the guest and the host had left. In simulation the same held for a newcomer whose only contact died just after it had answered.

**Cause.** Only a witness that was running could confirm a replay. A ticket's checkpoint may be as old as the founding, so it confirms nothing after that.

**Fix.** A witness leaves a *last word*. A ticket now ends with the mark of its issuer's head, and a peer first asks each witness for its newest mark. If no panel has been able to answer for 3 s,
those marks confirm or refute the replay as answers would. So no council that had ended by then can mislead the peer. Once it has reached them, and has waited 3 s more, it goes on with proofs alone. It does not if:

- a council in its ledger has one seat, as in a ticket from the founder's time alone;
- the owner has listed lasting contacts. Those have promised to stay, so it waits for them or for a fresh ticket.

**What it gives up.** While no panel answers, a quorum of a council that sat at the last word *or later* can mislead such a peer. That includes a founder that has been the only seat again since the ticket was issued.
No cure can avoid it. A friend who is left as the only seat must let the ticket's holder in, and the holder hears just the same from a friend who was the only seat, and lies about what came after.
A host that has listed itself could do that before, since it is the first panel.

| Other cures | Why not |
|---|---|
| Count only the contacts that the replay leaves on the roster | A forger can evict all others |
| Take a witness's votes in the proofs for its word, and strike off one that has left | It may have left and come back before it issued the ticket. And one that crashed signs no leave |
| Let any one contact do that could not have forged the replay alone | The founder can make up a second member, and a ticket would list it |
| Never wait if the only lasting contact is the host | Anyone who was ever the only seat could mislead a newcomer while the host is off |
| Of the panels that have left last words, take the most trusted. Built | Two contacts that ran and the issuer's mark made a majority that agreed only as far as the mark, and never ended |

**Still open.** A mark confirms only rounds that the peer holds. If it lies beyond a hole in all logs, or beyond 32,768 rounds or about 32 MiB from the ticket's checkpoint, the peer still waits for a fresh ticket.
So does one with a ticket of an earlier version. A ticket could name the issuer's last checkpoint too, whose ledger names the earlier ones. We did not build that, since a quiet world soon drops that checkpoint.

**Tests.** The two that 622 had marked as known issues, as they were before it. In [`old_councils.rs`](../crates/core/tests/stories/old_councils.rs), simulated: `two_silent_machines…`, `the_mark_of_a_ticket…`, and the two `a_mark_…`.
What is open: `known_issue_a_seat_that_was_alone_since_the_ticket…` and `known_issue_a_ticket_works_with_no_witness…`.

**Cost.** A ticket is about 55 characters longer. Earlier tickets still parse. A join with no witness waits about 6 s.
