# 1001. A delayed commit moves a refused cursor back

**Fixed.** No event was lost or skipped, but a reader by cursor got events again that it had committed, with no error. So it did at `ef6dd35`.

**How it showed.** With real processes, in the ordeal's `moved_bare` with seed 9707, as a breach of P22. A guest that was still replaying took a commit of position 7 with no checksum.
It then reached its host's trusted start, after which [such a place is refused](802-a-snapshot-with-no-checksum.md). A delayed commit of position 0 came next, and the cursor went back to 0.
A lone daemon showed it every time: commit a bare position, start with `--trust-folder`, and commit 0.

**Cause.** A cursor could go back from a place at which a stream would be refused, so that its reader can start over. That included `checksum_needed` ([970](970-given-up-where-a-peer-cannot-compare.md)), where the events may well stand.
A reader that starts over and a delayed call send the same request.

**Fix.** A cursor that gets `checksum_needed` only moves forward, and answers a commit of an earlier place with that error. It still goes back from a place that was given up.
A first cure ignored such a commit, as any cursor does. But a reader that had started over would have taken it for stored, and skipped events if the refusal was later lifted. That was found by reading.

**Cost.** A reader that starts over after `checksum_needed` must delete its cursor, and its first commit says so. The packaged clients have no call for that: use `DELETE /v1/cursors/NAME`, or another name.

**Tests.** `a_delayed_commit_leaves_a_cursor_that_needs_a_checksum_where_it_is` in [`daemon/disks.rs`](../crates/cli/tests/daemon/disks.rs), which fails without the fix.
`a_place_just_before_a_trusted_log…` had demanded that the cursor go back, against the documents. It now demands the refusal, that the cursor stays, and that deleting it works.
