# 1001. A delayed commit moves a refused cursor back

**Open.** No event is lost or skipped, but a reader by cursor gets events again that it had committed, with no error. The last release does the same.

**How it showed.** With real processes, in the ordeal's `moved_bare` with seed 9707, as a breach of P22. A guest that was still replaying took a commit of position 7 with no checksum.
It then reached its host's trusted start, after which [such a place is refused](802-a-snapshot-with-no-checksum.md). A delayed commit of position 0 came next, and the cursor went back to 0.
A lone daemon shows it every time: commit a bare position, start with `--trust-folder`, and commit 0.

**Cause.** A cursor may go back from a place at which a stream would be refused, so that its reader can start over. That includes `checksum_needed` ([970](970-given-up-where-a-peer-cannot-compare.md)), where the events may well stand.
A reader that starts over and a delayed call send the same request.

**No cure was tried.** The cursor could stay until it is deleted. But that changes the API for readers that start over by a commit, which `a_place_just_before_a_trusted_log…` demands.

**Test.** `known_issue_a_delayed_commit_leaves_a_cursor_that_needs_a_checksum_where_it_is` in [`daemon/disks.rs`](../crates/cli/tests/daemon/disks.rs).
