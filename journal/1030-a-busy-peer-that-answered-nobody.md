# 1030. A peer that was short of processor time answered nobody

**Fixed, as far as a starved process can be.** No answer was wrong.

**How it showed.** With real processes, in the ordeal's `drawn_hubs` on seed 9303: one peer's API was silent for 15 s. Not even `/healthz` answered, nor did calls time out after their 10 s.
In the first audit's `crowd`, on saturated cores, statuses went unanswered for up to 53 s.

**Cause.** The peer and its API share one thread. While any task has work, tokio looks at sockets, timers and signals only after every 61 turns. A peer with a backlog always has work, and on a busy machine each of its turns is long.

**Fix.** The daemon and `Node::start` now look between any two turns. A program that calls `Node::spawn` on a runtime of its own must set `event_interval` itself.

One of eight real daemons ran at a low priority beside a busy loop, all on one core. This is its slowest `/healthz`, in one run each:

| Niceness | Before | After |
|---|---|---|
| 10, 12, 15 | Over 30 s, all three | 8.0, 9.4 and 7.5 s |
| 19 | Over 30 s | Over 30 s: a single turn takes that long |

So a starved peer is still late, as [392](392-calls-that-hang.md) says.

**Test.** `a_timeout_waits_for_few_turns_of_a_peer_that_always_has_work` in [`runtime.rs`](../crates/murmuration/src/runtime.rs). Without the fix it waits for 61.

**Cost.** One more system call a turn. Twelve real peers on loopback at 1,000 events/s, three runs each on a quiet machine: p99 was 132 to 135 ms before, and 133 to 135 after.
A peer took 10.3 to 12.2% of a core before, and 11.1 to 13.2% after.
