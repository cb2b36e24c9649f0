# A WebSocket call with a bad field was refused with no `ref`

**Found by** an independent model that tested the daemon. A publication with a bad topic got a result whose `ref` was null, so a caller that matches results to calls never saw an answer.

**The cause.** The call was parsed as a whole, so any fault lost its number too.

**The fix.** A call that fails to parse is read again for its `ref` alone.

**The test.** `a_websocket_names_the_call_that_it_refuses_for_a_bad_field` in `crates/cli/tests/daemon/api.rs`.
