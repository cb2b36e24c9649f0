# 2520. A key is refused after a repair, and a second recovery delivers it

**Found by** an independent model that tested the disk and the operator's tools, on real daemons. It is open.

**How it showed.** A keyed call ended as unknown and was sealed. A recovery gave that round up, and its peer was repaired. The retry got 503 while the world held. The owner then recovered at a third folder that had never been repaired, and the event was in the history that stood.

**Cause.** An overruled peer answers unknown for such a key, since the owner may go back. The repair cuts the key from the log with its event.

**Cures to try.** Neither has been built.

| Cure | Its price |
|---|---|
| Carry the cut keys through the repair, in a note | A new kind of note. It misses a call that was sealed in a branch which this peer never saw |
| For ten minutes after any recovery, answer unknown wherever a retry would be refused | Every keyed caller loses `busy` and `holding` for that long |

**Test.** `known_issue_a_key_that_is_refused_after_a_repair_is_delivered_if_the_owner_goes_back` in [`histories.rs`](../crates/core/tests/stories/histories.rs).
