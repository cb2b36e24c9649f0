# 860. Old seats went on because no word of theirs said that their council had ended

What [510](510-an-old-council-goes-on-beside-its-friends.md) left. **Fixed for a council that a recovery ended. Otherwise fixed while the fork's seats keep running and a friend's log has the round where it began.** All of this is simulated.

**How it showed.** Nine seats went back to snapshots, and gave receipts for positions that were taken, beside thirteen friends who could reach them. So did a founder that had seated a new friend before its old ones got through.

**Cause.** Only an abdication could stop a fork. There is none for a council of over eight, or one that a recovery ended, that is forgotten, or whose seats crashed first. And nobody called such seats in time.

**Fix.** [`resealed.rs`](../crates/core/src/restart/resealed.rs) uses evidence that every fork has.

- A seat of up to 64 whose log may be old keeps in memory the rounds that it helps to seal until its nonce is sealed. No earlier history has that nonce, so the two part no later than there, in a round that has one council and one anchor in both.
  It names those rounds to every caller. One whose log has another set shows its proof, and the seat stops as `diverged` and passes the proof to the other seats.
- Two members call the last eight who have gone, in turn, if they are over four or the world has been recovered. After a reboot, councils of up to 48 wait 2.5 s for such a call.
- A peer that has heard of a recovery at a later round knows that all rounds up to there are sealed. It casts no vote before its fence. If it is past that already, it stops before it delivers a parcel that it made after it heard.

**Why no liar can use that.** The second proof must be a certificate of the council that still sits, which is beyond the bound. Or it has the seat's own precommit for another set, in the attempt that sealed the round or a later one, which it did not cast if it remembers.
A recovery needs the owner's key.

**Why a true log that is put back is not stopped.** A fork's proof for one of its rounds has another anchor, unless both went on from the same place. The log is then an old copy itself.
The record in memory is also what 510's argument of symmetry left out: this run did not sign the other proof, so an earlier one did.

| Other cure | Why not |
|---|---|
| Stop the true world when a past council signs two histories | The founder alone is a past council, and one liar is within the bound |
| Stop when most lasting contacts name another history | They are not counted in the bound, and may be one peer |
| Abdications for larger councils | It changes the ledger, and so what every stored log means. The table would forget sooner |
| Keep the rounds in the log | A new format, and a log that is put back would no longer know that it is the earlier one |
| Cast no vote at all before a known recovery's round | A fork that only holds might [skip into the true history](862-a-skip-from-another-history.md) without a word |

**Tests.** In [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs): the two `nine_seats_that…`, `a_fork_that_has_changed_its_seats…`, the two `…a_later_recovery…`, and `a_liar_cannot_stop_rebooted_seats…`. All but the last fail without the fix.
`the_owner_can_go_on_from_a_trusted_folder…` needs a fork that is not stopped at first, so it now withholds the new proof as well as the abdication.

**Cost.** Two messages, so links are `murmuration/9`. A seat that voted after a reboot adds up to 0.8 kB to its answer to each call, for the rest of that run, and the caller reads up to 128 rounds from its log.
Up to four more knocks a second go to peers that have left. A rebooted world of 9 to 48 seats resumes a second later.
Restarted seats that have heard of a recovery, and can get its last rounds from nobody, hold until the owner recovers again.

**What is left.** A fork that no abdication and no recovery stops goes on in these cases:

- Each of its seats has been restarted since it began (`known_issue_a_fork_that_has_changed_its_seats_and_been_restarted…`), or it had over 64. Where it has changed its seats too, 510 shows that a rule can only stop both worlds or neither.
- No caller's log has the round where it began (`known_issue_a_fork_of_nine_goes_on_if_no_log…`). Logs drop old rounds, and stretches with no events.
  Friends that hold nothing which the fork's keys have signed can say only what any liar could say to a true world, so no rule can stop the fork then. They could keep more, but not for every council that ever sat.
- None of its seats is among the last eight to have gone from a world of up to 48, or is a lasting contact. Nobody then calls it, and only a seat that [fetches the true rounds](991-a-seat-left-alone-in-a-fork.md) is told.
  A fork that seals its own has no reason to ask, and knows no peer that came after it. The world would have to keep and call every address that a seat ever had.
