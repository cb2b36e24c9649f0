# 2402. One former seat overruled an honest objection

**How it showed.** An independent model that tested joining and coming back found it, on real daemons. A former lone seat that had signed no handover went on from an old folder. A newcomer with an honest ticket went live in that history, although an honest peer of the ticket objected throughout.

**Cause.** An objection counted for only 10 s unless it came with rival handovers, and a liar can withhold those.

**Fix.** [Fewer than six keys](1260-trustees-and-handovers.md#objections) overrule only an objector whose own handovers contradict it, or a stranger. One key overrules nobody. A peer that got in by signatures alone also goes on asking the peers of its ticket, where no lasting contacts are listed.

| Option | Verdict |
|---|---|
| Count two proofs of one round as rivals | It fails once the log has turned over. Not built |
| Let an objection stand if the objector's handovers break off | For two minutes they do not, since the old trustees still sit. Not built alone |
| Let most of a ticket's contacts stop a newcomer afterwards, in every case | Built first. `the_issuer_of_a_ticket_is_witness_enough` showed that two lying guests then overrule an honest issuer, so they are asked only if the issuer has not vouched |

**Tests.** `a_former_seat_that_signed_no_handover…`, `nor_does_it_if_that_friend_is_heard_only_later` and `lying_contacts_do_not_stop…` in [`objections.rs`](../crates/core/tests/stories/objections.rs).

**Cost.** A newcomer cannot tell which of two peers lies. So in a small world whose issuer is gone, one lying contact keeps it waiting for a fresh ticket, and can stop it if it got in on one other peer's word.

**Attacks.** An independent model that tested these fixes on real daemons found that an honest friend who was cut off, and only behind, kept a newcomer out for good. So did one that answered once and died. Such peers are overruled after 10 s again: they have contradicted nothing, and their marks have stood still for that long.
The tests are `a_friend_that_is_cut_off…` and `nor_does_one_that_answers…`.

**Still open.** A guest of the host's first ticket that was away past the retention needs two old friends once the host is gone: `known_issue_a_guest_of_the_hosts_first_ticket_comes_back_through_one_old_friend`.
We tried asking for the second peer only if the trustees in the guest's log are lone too. The story still failed, since the guest leaves one friend alone.
We undid it, and went no further. A friend that once sat alone can sign the whole way by itself, and make up everyone who joined later. So any rule that lets the guest in lets that one friend mislead it, as it can a guest with a later ticket.
