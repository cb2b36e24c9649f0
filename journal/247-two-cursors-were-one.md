# 247. Two cursors were one

**How it showed.** After a commit to `player#1`, the cursor `player#2` had moved too.

**The cause.** The Python, Node.js and Rust clients put the name into the path unescaped, so the daemon never saw what followed `#` or `?`.

**The fix.** All three escape it, and the daemon refuses such a name.

**The test.** The packages' tests of two cursors, and the last test in [`daemon/keys.rs`](../crates/cli/tests/daemon/keys.rs).

**The cost.** None.
