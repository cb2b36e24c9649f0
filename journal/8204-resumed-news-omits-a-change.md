# 8204. Resumed news omits a change

**Found by** three independent models, which tested the game layer and the clients, and checked a record.

**How it showed.** A reader that resumed `/v1/news` after a restart, or at another peer, was never told of some changed rows.

**Cause.** A `changed` line is the difference between the ends of a batch, and each run of each peer has its own batches. A row that is set and set back within one is in no line. A reader can also break off before its own peer's line, while the next peer's came before the cursor.

**Fix.** Every stream with an `after` says `loaded` first, as soon as the peer's state includes that cursor. To say it at once would let a reader load an older state at a peer that is behind. To say it only for a cursor within a batch, or to list every written row, would leave the second case.

**Tests.** The seeded `a_reader_that_breaks_off_at_any_line_and_resumes_at_any_peer_ends_with_the_true_state`, and `a_stream_that_resumes_is_told_to_read_the_state_again`.

**Cost.** A reader that keeps a copy reads the state again whenever it reconnects.
