# 510. An old council went on beside its running friends

**Fixed for councils of up to eight, within the limits below.** [860](860-rounds-that-were-sealed-anew.md) has since narrowed those.

**How it showed.** With real processes (`audit/ordeal old_heirs`), two peers went back to snapshots from when they were the only seats, after a reboot and once three later friends had evicted them.
They were live after 3.4 s, and gave 1,039 receipts for positions that were taken. The friends ran and could reach them, and after 95 s nobody had noticed.
Where one of the two was the founder (`old_pair`), they sealed 48 empty rounds of their own and then held. Their status advised the owner's recovery, which would have overruled the true world.

**Cause.** Their disks name nobody else to ask. [455](455-an-evicted-founder-goes-on-alone.md) had members call and stop only a peer that was once the only seat.

**Fix.** The ledger remembers [past councils of up to eight](../crates/chain/src/small_councils.rs), 128 seats in all, each named by the hash of the history that fixed it. When one ends, each seat signs its name and that round: an *abdication*.
Two members [call](../crates/core/src/restart/small_councils.rs) the absent seats of any such council of which most are absent. Any member calls a seat whose link shows it astray. After a reboot the seats of a small council wait 2.5 s for such a call.
A seat that is called names its council, and is shown its abdication of that one. It logs this, votes no more in that council, and catches up. It stops as `diverged` if it has passed that round, or has had its own nonce sealed, in the same council.

**Why that stops no true peer.** The word must have the peer's own signature, and name the very council in which it sits. It signs only once the round that ended that council is on its disk, so no crash takes it back there. ([551](551-a-misled-peers-abdication.md) found an exception.)

| Wrong guess | What is wrong with it |
|---|---|
| Any word of a later round will do, as in 455 | A fork signs too, and its rounds may be further on. Its word would stop the true log when that is put back |
| Stop any peer that is past the round in that council | One that rejoins with no log replays that council's true rounds, past where the fork ended it. So a replay only holds its votes |
| A recovery ends a council | A later recovery can go back to the history in which it sits on. So a recovery only drops it from the table |
| Marking the log as a copy keeps it from voting | One blank seat and one doubtful are a quorum of two |
| A stopped peer can be silent | In simulation a pair's proofs stopped the one friend who waited for them, and the pair went on. So a diverged peer still calls, and shows abdications |

**Tests.** `two_evicted_seats_that_go_back…`, `two_seats_that_have_gone_on…`, `a_seat_that_has_seen_its_word…`, and those with `is_not_stopped` or `signs_nothing`, in [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs), all simulated.

With real processes `old_heirs` (seed 5208), `old_pair` (5203), `old_founder` and `old_founder_late` each kept every promise in one run.

**Cost.** One more message, one change from each seat whenever a small council ends, and up to about 18 KB of each checkpoint. Up to eight absent peers get up to four knocks a second each.
A rebooted world of two to eight resumes a second later.

**What is left.** Friends that cannot reach the seats for 2.5 s cannot warn them in time ([363](363-every-disk-that-had-an-event-goes-back.md)). They stop them later, except in these cases:

- The fork has changed its seats by then (`known_issue_a_fork_that_has_changed_its_seats_and_been_restarted…`). It then holds just what a true log would that is put back and shown the fork's word, so to stop one is to stop the other.
- The council had over eight seats, was ended by a recovery, or has been pushed out of the table, the large and old first. Or eight seats of smaller councils take up the calls.
- No seat that the fork needs has signed, as when all crashed just as the council ended.
- The fork was restarted before it reached the round in the word. It then only holds, and tries to replay.

**Why the first case can only stop both worlds or neither.** Let a seat end council C in one history, go back to a snapshot from C's time, and end C in another. Each history then has that seat's word that C ended, and each may since have evicted it.
Let the seat now run on the second, and be called by the first: that is the fork. Or let it run on its first log again, and be called by the second: that is the true log, put back. Swap the names of the two histories, and after a restart these are the same disks and the same messages.
Only the order in which the two were made differs, and no round, signature or timer records that. So a rule that stops the fork stops the true log too, at the word of anyone who kept the fork's. The events that were given out twice are lost either way.

By the same symmetry, a true log is stopped if its key ended a council in a fork while the true world still has that council. So is a machine that is resumed with its memory from that council's time, fork or not.

**It need not go on unawares.** A former member that sits in a council which the caller's history lacks is shown one of its old words. If that council has ended in another round in its own history, its status says that the world has split.
Only its own signature can cause that, and nobody is stopped. The test of the first case now asserts it. Only that seat is told, and not if the council ended in the same round in both histories.
