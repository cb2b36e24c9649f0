# 338. A server with a hole was never asked for the rounds that it had

**How it showed.** In seed 4610415 of the fuzzer, a returning peer could neither replay nor skip.

**The cause.** A server that lacked one round was taken to lack all earlier ones. As a witness it said that it had the next round, so it never agreed to a skip.

**The fix.** The fetcher remembers the range that a server lacks. One range cannot describe two holes, but each new try forgets it, and asks for the next round first.

**The test.** `a_server_that_lacks_later_rounds_is_still_asked_for_the_next` in [`sync/tests.rs`](../crates/core/src/sync/tests.rs).

**The cost.** None.
