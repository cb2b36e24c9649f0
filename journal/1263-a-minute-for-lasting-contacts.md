# 1263. A minute for silent lasting contacts, and their word afterwards

**The problem.** [1260](1260-trustees-and-handovers.md) let two past seats mislead a ticket's holder whose lasting contacts were silent for 3 s. A restart of their daemons takes that long, so the liars needed only luck. And the peer never found out.
All runs here are stories, in virtual time.

| Option | Verdict |
|---|---|
| Wait for most lasting contacts for ever, as before | Locks every old ticket out of a world whose owner's machines are gone |
| Let in only if the proof shows that they have left | The liars write that history, and can evict whom they like. A true leave is no help, since a lasting contact leaves at each restart ([992](992-players-that-quit-and-cannot-come-back.md)) |
| Wait a minute in every world | A large world's forgery takes 65 keys, and each of its newcomers would pay |
| **Wait a minute where up to five keys could forge the proof** | Built. With the lasting contacts 50 s late, the holder finds the true history. With 150 s it is still misled |
| **Go on asking them, and stop if most name another history** | Built. That holder is `diverged` within 40 s of their return. One liar of three stops nobody |
| Have every peer ask in every run | It would outlast a restart, but would let most lasting contacts stop a whole world, which they cannot do now |

**Cost.** In a small world whose lasting contacts are really gone, an old ticket takes 60 s and not 3. The story of that case now allows 67 s where it allowed 10.
At first the minute also kept out two of three lasting contacts that came back together. Each now counts itself.

**A third hole, which a daemon's test found.** A newcomer that was given a bare checkpoint of another history passed over it, and started from the founding. Such a checkpoint must now be one that the handovers prove.

## Lasting contacts that a recovery left out

They could not skip on each other's word, and nobody could join without them ([641](641-what-a-recovery-leaves-to-people.md)). The recovery already counted as a handover, but one key was too few where lasting contacts are listed.
Now one is enough if most of them agree or *say* that they have nothing from after the recovery. That is the trust which the owner had to hand out by ticket. Silence still counts against.

The first version asked only whether they were in an earlier history. Those with logs had applied the recovery's own empty rounds, and all stayed out.
To count whoever is behind the proof would have cured that too, but a recovered peer that lies can seal faster than time, and make healthy lasting contacts look behind.

**Tests.** `all_of_a_tickets_trustees_do_not_mislead…`, `a_holder_that_was_misled_stops…` and `a_holder_that_got_in_without…` in `stories/old_tickets.rs`; `all_get_in_after_a_recovery…` and `a_recovered_peer_does_not_stand_in…` in `stories/owner.rs`.
