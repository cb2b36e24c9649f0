# 1901. Large events at a starved peer

**Open.** A peer that waits for a core, in a world that seals slowly, lowers its ration to 4,000 bytes. An event must fit half of itself into that, so one of 16 KiB is refused for as long as this lasts ([1700](1700-real-tests-under-pauses.md)).

**Tried.** In a world of up to 48, such a peer admitted a large event whenever the usage of its earlier large ones had faded below 2,000 bytes. That is one of 16 KiB in about 67 rounds. In `Admission::admit`:

```rust,ignore
if !is_small && net.cpu_lag.pressure() > 0.0 && ledger.members() <= FULL_MESH {
    let large = self.usage.at(round).saturating_sub(self.small_usage.at(round));
    over = over.min(large as f64 / (LIGHT_USAGE / 2.0));
}
```

The simulated runs had the 40 starved peers of the lab's `starvation.rs`, and 1,000 events a second, of which two were large. They ran seeds 1 to 3, with 1.2% and 0.8% of a core for each peer.
The real runs were Skyreach's `churn` with no bot giving way, two to a core, and paused for a quarter of the time.

| | Before | With the trial |
|---|---|---|
| Simulated: large events taken at the first try, of 224 | 28 | 49 |
| Simulated: all calls that were never refused, mean of six runs | 19.8% | 17.5% |
| Real: seconds to publish 480 large events, in 12 and 11 runs | 12.0 to 19.5 | 12.7 to 21.4 |

**Not taken.** It refused about 130 more small calls for each large one that it gained, and the real runs, which never met the long refusal, were no faster. A starved world is better off with the small ones.

**Test.** `known_issue_a_starved_peer_refuses_large_events_while_it_takes_small_ones`, in [`admission.rs`](../crates/core/src/publish/admission.rs).
