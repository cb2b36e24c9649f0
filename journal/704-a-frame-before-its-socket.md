# 704. A call was delivered after `never`, from a frame that came before its socket opened

**How it showed.** At a real daemon. A client sent the start of a WebSocket frame with its request to upgrade, whose headers had no space after their names. A look-up said `never`, and the rest of the frame was then published.

**Cause.** The request was counted as longer than it was, which hid the frame's first bytes. After HTTP, [the next request's first line shows that](592-a-date-that-never-moved.md). A frame has no such line.

**Fix.** Every frame begins with a byte that is under 3 or over 127. If the connection has had such a byte by the end of the request, the count is not trusted, and each message is dated by the last read of the call before it.

**Test.** `a_frame_that_was_sent_before_its_socket_opened_is_no_newer_than_it_is` in [`daemon/keys.rs`](../crates/cli/tests/daemon/keys.rs).

**Cost.** On such a socket, which may also be one whose headers are not ASCII, the first retry after `never` can get `unknown`. The next is taken.
