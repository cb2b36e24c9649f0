# 984. A stop loses the last report of late events

**Fixed for a peer that leaves, and open for one that is killed.** The order and the positions are right: no peer delivers a late event, and none was accepted. But the requirements want a gap for each.

**How it showed.** In simulation, two late events came four rounds apart, and the peer was stopped four rounds later. It had reported the first, and never reported the second.

**Cause.** Reports are ten rounds apart, and the count between them is only in memory. [700](700-a-late-event-with-no-gap.md) said so of a crash. But the end of a leave did not log that count either.
Since [1013](1013-late-reports-in-a-world-that-holds.md), it also waits for the end of a hold in which there have been 256 reports. A skip keeps the count.

**Fix.** A peer that leaves logs the count before it says that it has left. That costs one record at most.

**What is left.** A kill, a power cut and the library's stop without a leave, which writes nothing more. No design can close that: a kill can come between a parcel's arrival and any sync.
A record for each late parcel would narrow it, and bring back 1013.

**Tests.** `a_peer_that_leaves_reports_the_late_events…`, which counts 4 of 6 without the fix, and `known_issue_a_peer_that_stops_just_after_a_late_event_does_not_report_it` in [`bounds.rs`](../crates/core/tests/stories/bounds.rs).

**Attacks.** Nothing was found. The first test now also restarts the peer that has left: it joins again and publishes, and its log has the same count as before.
By reading, the record comes after any checkpoint that a crash had left unwritten, and is synced before the peer says that it has left. A late parcel whose round is still being read from the log at that moment is not counted.
