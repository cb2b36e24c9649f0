# 417. A look-up said never, and a call behind a chunked body or a ping was then delivered

**How it showed.** At a real daemon a call began to arrive, a look-up of its key said `never`, and the rest of the call got a receipt. It took a request that was pipelined behind a body in chunks, or a WebSocket's message with a ping between its fragments.

**The cause.** A call is [dated by its first byte](../crates/api/src/arrivals.rs). A chunked body was taken to account for all that had been read. A ping was taken for a call, and used up the date of the message around it.

**The fix.** A chunked body accounts for all bytes only if they end with an empty line, as it does. A control frame leaves the date alone while other bytes wait.

[572](572-a-miscounted-request.md) has since replaced the first of these.

**The test.** `neither_a_body_in_chunks_nor_a_ping…` in [`daemon/keys.rs`](../crates/cli/tests/daemon/keys.rs).

**The cost.** Once a client has pipelined behind a chunked body, each call on that connection is dated as the one before it. Its first call with a key that was just denied gets 504, and the retry is taken.
