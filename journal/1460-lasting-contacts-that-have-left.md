# 1460. Lasting contacts that have signed that they left

**The problem.** [1263](1263-a-minute-for-lasting-contacts.md) gave silent lasting contacts a minute to object. The story of an old ticket whose lasting contacts are gone then took over 60 s, and its limit was raised from 10 s to 67.
The limit is 10 s again. All runs here are stories, in virtual time.

A holder cannot tell contacts that are gone from contacts that are rebooting, so any shorter wait gives liars something. The question is how little.

| Option | What liars need, besides silent lasting contacts | Verdict |
|---|---|---|
| 3 s for all, as in [1260](1260-trustees-and-handovers.md) | Two past seats | The hole that 1263 closed |
| A short wait if the proof no longer has the lasting contacts | The same, since they can evict anyone in their own history | Not built |
| A short wait if a host refuses the connection | The same, since a daemon that restarts refuses too | Not built |
| A short wait with one key more | Three peers | Not built alone: in a world of five, every quorum is three |
| **7 s if most lasting contacts have signed their own way out, and with one key more** | Three peers, of which the signers were most trustees of a true moment when most lasting contacts had left | Built |

The signatures were in the handovers already, so nothing changes on the wire or the disk. The holder still asks the lasting contacts afterwards, and stops if most name another history.

**What is given up.** 1263 turned a true leave down as evidence, because a lasting contact leaves at each restart. That holds: an owner who restarts most of them at once makes such a moment, and its trustees then need 7 s of silence where they needed 60.
Restarts in turn, crashes and power cuts make none.

**Wrong guesses.** That a trustee's name shows whose signature it is. Only the pin binds names to keys, so at `0cce495b` liars could seat the lasting contacts' names under their own keys, and sign their way out.
A second model found that by reading. Only the pin's trustees now count, under their pinned keys, and `liars_cannot_show_a_departure…` in the chain's tests is that attack. Lasting contacts that did not vote at the ticket's time thus keep their minute.

The first version also looked only at handovers that proved the very thing in question. The holder skipped within 10 s, and then waited a minute to have the rounds after the checkpoint confirmed.

**Tests,** in `stories/old_tickets.rs`: `a_ticket_works_while_one_peer_that_it_names_runs…` with its first limit, and `lasting_contacts_have_their_minute_unless_most_have_signed_that_they_left`, in which they crash, only one leaves, or all leave, return and crash.
