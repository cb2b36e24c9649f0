# 269. One seat with no game kept newcomers from a snapshot

**How it showed.** A host had an always-on peer with no game beside it. A friend got a `lost` gap, and asked for a snapshot for ever.

**The cause.** One report is enough only if every other seat says that it waits, which a seat did only when its game asked.

**The fix.** A seat also says so once another's report has been past its own snapshots for 600 rounds.

**The test.** `a_guest_gets_the_hosts_snapshot…` in [`stories/desyncs.rs`](../crates/core/tests/stories/desyncs.rs), and `a_newcomer_gets_the_hosts_snapshot…` in [`games/snapshots.rs`](../crates/murmuration/tests/games/snapshots.rs).

**The cost.** The first newcomer may wait a minute. A game that lags by more than that loses its say. A council that bears liars is not helped.
