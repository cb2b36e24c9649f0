# 245. A frame loop under an async main got no more events

**How it showed.** Under `#[tokio::main]`, `try_next` gave nothing after 128 reads at a live peer, and `wait` hung.

**The cause.** Both poll tokio's channels by hand. Each answer spent a unit of the calling task's budget, which only an `await` renews.

**The fix.** Both poll inside `tokio::task::unconstrained`.

**The test.** The two tests of an async main in [`games/streams.rs`](../crates/murmuration/tests/games/streams.rs).

**The cost.** None.
