# 244. One key was sent in two encodings

**How it showed.** Through the Python and Node.js clients, a look-up said `never` of the delivered key "Zoë buys ore", and a retry made a second event. A space at either end did the same.

**The cause.** A header went as Latin-1 and lost its outer spaces. A path and JSON went as UTF-8.

**The fix.** The clients send UTF-8. The daemon refuses, on every route, a key that is not UTF-8 or has a space at either end, so other clients get an error and no wrong answer.

**The test.** `a_key_or_a_name_that_one_route_would_change_is_refused_on_all` in [`daemon/keys.rs`](../crates/cli/tests/daemon/keys.rs), and the packages' tests of keys.

**The cost.** Such keys now get 400.
