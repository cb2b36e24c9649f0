# 257. Two copies of a game had two times at one wake-up

**How it showed.** At a wake-up that was already past when it was asked for, `stream.time()` was 1.326 s in a game that ran on, and 1 ms in one that had been saved and loaded.

**The cause.** It was the later of the wake-up and the last event, which a resumed stream does not know.

**The fix.** At a wake-up it is the wake-up's own time, as in the other languages.

**The test.** `a_stream_that_resumes_has_the_same_time…` in [`games/streams.rs`](../crates/murmuration/tests/games/streams.rs).

**The cost.** `time()` can fall for that one item.
