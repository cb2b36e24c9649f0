# 2416. A stop lost the count of late events

**How it showed.** [984](984-a-late-report-that-a-stop-loses.md) and [700](700-a-late-event-with-no-gap.md) left it open. An independent model that reviewed the known bugs found that most of it was a choice.

**Causes.** Between two reports, and after 256 in a hold, the count was only in memory. And a relayed parcel could not be checked once its publisher had left the roster.

**Fix.** The count goes into the log as a note in the round in which it rises, and the next start reports it. After 256 records at one head the note is rounded up to a power of two, so [the log stays bounded](1013-late-reports-in-a-world-that-holds.md).
A peer also remembers the last 4,096 members that have gone. A gap in every round would have needed no note, but gives readers ten times as many, and does not help in a hold.

**Tests.** `a_peer_that_stops_just_after…`, which was expected to fail, and `a_peer_that_is_killed_in_such_a_hold…` in [`bounds.rs`](../crates/core/tests/stories/bounds.rs); `so_is_one_that_a_third_peer_relays…` in [`late.rs`](../crates/core/tests/stories/late.rs).

**Cost.** One small record in a round that has late events, from ledger version 2 on. After a kill in a long hold, the last count may be up to twice too high.

**What no design can do.** A kill can come between a parcel's arrival and the next sync. And once a round has left the log, nothing tells a late parcel of it from a copy of a sealed one, or a relayed one from a forgery. That would take a record of every round for ever.
Two expected failures in `late.rs` show the second.

What is still open has the expected failures `known_issue_an_event_that_is_relayed_after_its_round_has_left_the_log_gets_no_gap` and `known_issue_a_publishers_copy_of_an_event_whose_round_has_left_the_log_gets_a_gap`.

[4003](4003-no-vote-against-a-proof.md) takes up what this leaves open.
