# 574. A refused cursor would not go back, and `tail` took no checksum

**How it showed.** A real lone host restored its log alone, and trusted it. A named cursor was rightly refused for its checksum. Its reader started over and committed, but the cursor stayed, and was refused again.

**Cause.** A cursor goes back only from a place that was given up, and that test did not look at the checksum.

**Fix.** It does. `murmuration tail` was also the last reader that could not be given a [checksum](418-two-places-with-no-checksum.md), and now has `--checksum`.

**Tests.** `a_cursor_whose_checksum_is_refused_goes_back…` and the end of `server_sent_events_do_not_resume…` in [`daemon/disks.rs`](../crates/cli/tests/daemon/disks.rs).

**Cost.** One read for a commit that is behind its cursor. `Node` has `compare`.

A cursor that gets `checksum_needed`, and not `given_up`, [must be deleted instead](1001-a-delayed-commit-moves-a-refused-cursor-back.md).
