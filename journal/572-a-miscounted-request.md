# 572. A look-up said never, and a call behind a miscounted request was then delivered

**How it showed.** As in [417](417-a-call-that-seemed-newer-than-it-was.md), at a real daemon. The call was pipelined behind a request whose headers had no space after the colon, or behind one whose head had come with a body in chunks.

**Cause.** The server counts a request's bytes to see whether the next has begun. Both counts were too high, so the call's first bytes were taken for the request's. 417 took an empty line for the end of the chunks, but a head ends so too.

**Fix.** When all bytes seem accounted for, the server notes the next eight. Unless they begin with the next request's method, that began earlier, and is dated as the one before it. This replaces the look at the empty line.

[592](592-a-date-that-never-moved.md) has since changed both the comparison and the date.

**Test.** `a_call_is_no_newer_than_it_is_behind_a_request_whose_bytes_were_miscounted` in [`daemon/keys.rs`](../crates/cli/tests/daemon/keys.rs).

**Cost.** A request that follows an unread body or an empty line is dated as the one before it too. 417's cost is now for one request, and not for the rest of the connection.
