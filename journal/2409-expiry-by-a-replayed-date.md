# 2409. A newcomer expired by a date that had been taken back

**How it showed.** An independent model that checked a recorded load against the promises found it, on real daemons. After the owner had taken a wrong date back, each newcomer exited as expired while it replayed those rounds.

**Cause.** The driver and the transport judged by the gate of whatever round the peer had reached.

**Fix.** While a peer is behind, its transport's gate expires a certificate only if the wall clock agrees. The ledger is not touched.

**Test.** `a_newcomer_does_not_expire…` in [`dates.rs`](../crates/core/tests/stories/dates.rs).

**Cost.** A peer that is behind, and whose clock is slow, keeps links to expired players until it has caught up.
