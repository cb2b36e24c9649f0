# 251. A slow reader got given-up events after its peer had heard

**How it showed.** A real reader got the rest of its batch, up to 1,024 items, before it was told.

**The cause.** A batch was judged only when it was fetched.

**The fix.** A subscription drops its batch when the known recoveries change. What has left the library, for a socket or a package's buffer, is still read before the error.

**The test.** `a_slow_reader_gets_no_more…` in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs).

**The cost.** A lock for each item. It was not measured.
