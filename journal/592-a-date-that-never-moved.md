# 592. A connection's date that never moved, and a key that looked like a request

**How it showed.** At a real daemon, in two cases, both from the cure of [572](572-a-miscounted-request.md).

| Case | Cause | Fix |
|---|---|---|
| After `never`, a retry that was sent later got 504 too. The client pipelined bodies in chunks | Each request was dated as the one before it, so the date stood still until the pipeline was empty | Such a request is dated by the last read of the one before it, in which its first bytes came |
| After `never`, a call that had begun to arrive was delivered. It lay behind a miscounted request, and was split just before its key, `POST order` | The method and a space were taken for the start of the request | The whole first line must match, up to 32 bytes, and no header may repeat it |

**Tests.** `a_retry_is_taken_on_a_connection_whose_pipeline_is_never_empty` and `a_key_that_begins_like_a_request…` in [`daemon/keys.rs`](../crates/cli/tests/daemon/keys.rs).

**Cost.** None measured.
