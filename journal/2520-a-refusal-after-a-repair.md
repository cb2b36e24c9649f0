# 2520. A key is refused after a repair, and a second recovery delivers it

**Found by** an independent model that tested the disk and the operator's tools, on real daemons.

**How it showed.** A keyed call ended as unknown and was sealed. A recovery gave that round up, and its peer was repaired. The retry got 503 while the world held. The owner then recovered at a third folder that had never been repaired, and the event was in the history that stood.

**Cause.** An overruled peer answers unknown for such a key, since the owner may go back. The repair cuts the key from the log with its event.

**Fix.** For ten minutes after a recovery, a peer that it left out answers unknown wherever it would refuse a retry, at once or later. The roster shows who was left out, so this outlasts a repair, a restart and a lost log.

| Other cure | Why not |
|---|---|
| Carry the cut keys through the repair, in a note | A new kind of note. It misses a call that was sealed in a branch which this peer never saw |
| The same answer at every peer | The survivors' callers would lose `busy` and `holding` too |

**Cost.** Such a peer's callers lose those refusals for that long, unless they mark a key as new.

**Look-ups.** Such a peer also said `never` of the key. By the same rule it now says `unknown`, for every key that it lacks. The test below asserts that too, in simulation.

**Limit.** After those ten minutes it says `never` again, which a recovery that goes back can overturn. `known_issue_ten_minutes_after_a_repair…` shows that, in simulation.

**Test.** `a_key_is_not_refused_after_a_repair_since_the_owner_may_go_back` in [`histories.rs`](../crates/core/tests/stories/histories.rs).

**Attacks.** An independent model that tested this on real daemons had a key refused at the peer that was restarted for the recovery. The rule now covers any run that was not past its fence before the recovery's round (`nor_is_a_key_refused…`). So a peer that restarts within ten minutes of a recovery pays the cost too.

[4003](4003-no-vote-against-a-proof.md) takes up what this leaves open.
