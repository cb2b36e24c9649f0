# 2515. A migration revived a given-up cursor

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** The old release refused a cursor as `given_up`. After the migration its reader resumed there, and skipped five events.

**Cause.** The cursor's history was stripped and never judged.

**Fix.** Each cursor is judged by the old log's recoveries and its end. One that does not stand becomes a bare position among those that the folder doubts, so its reader gets `given_up` and the true last position. The old folder's own doubts are carried too.

**Other design.** A checksum that cannot match would send the reader back to position 0.

**Cost.** Past an old recovery, a bare position is now refused as it is in any recovered world.

**Test.** `a_reader_of_events_that_were_given_up_is_told_so_and_the_others_resume`, `a_cursor_past_the_end_of_the_log_skips_no_event_of_the_new_world` in [`migrations.rs`](../crates/cli/tests/daemon/migrations.rs).
