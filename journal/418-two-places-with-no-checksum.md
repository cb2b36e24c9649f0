# 418. Server-Sent Events and Python's cursors resumed among other events

**How it showed.** A real lone host restored a backup and trusted it. A reader that came back with `Last-Event-ID` got the events of the other order, with no error.

**The cause.** An event's ID had no [checksum](253-a-bookmark-in-other-events.md), and Python's `commit` took none.

**The fix.** The ID is `POSITION@HISTORY:CHECKSUM`, and the shorter forms are still taken. Python's `commit` takes a checksum, and `cursor` gives it back as a third value if there is one.

**The tests.** `server_sent_events_do_not_resume_among…` in [`daemon/disks.rs`](../crates/cli/tests/daemon/disks.rs), and Python's `test_a_cursor_keeps_its_checksum`.

**The cost.** A client that read the ID as a number must take the position from the item.
