# 984. A stop loses the last report of late events

**Open.** The order and the positions are right: no peer delivers a late event, and none was accepted. But the requirements want a gap for each.

**How it showed.** In simulation, two late events came four rounds apart, and the peer was stopped four rounds later. It had reported the first, and never reported the second.

**Cause.** Reports are ten rounds apart, and the count between them is only in memory. [700](700-a-late-event-with-no-gap.md) said so of a crash. But neither a clean stop nor the end of a leave logs that count either.
Since [1013](1013-late-reports-in-a-world-that-holds.md), it also waits for the end of a hold in which there have been 256 reports. A skip keeps the count.

**No cure was tried.** A clean stop could log the count. That would leave crashes, which can also come between a parcel's arrival and any sync. A record for each late parcel would bring back 1013.

**Test.** `known_issue_a_peer_that_stops_just_after_a_late_event_does_not_report_it` in [`bounds.rs`](../crates/core/tests/stories/bounds.rs).
