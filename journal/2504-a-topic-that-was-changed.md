# 2504. A topic that was not UTF-8 was changed

**Found by** an independent model that tested the API and the commands, on real daemons.

**How it showed.** `?topic=c%F4te` was accepted, and delivered with a replacement character.

**Cause.** The query's parser decodes lossily.

**Fix.** The one function that reads queries refuses any that is not UTF-8.

**Test.** `a_query_that_is_not_utf_8_is_refused_and_not_changed` in [`api.rs`](../crates/cli/tests/daemon/api.rs).
