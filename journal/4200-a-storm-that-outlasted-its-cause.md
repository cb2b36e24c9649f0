# 4200. A late certificate started a storm that outlasted its cause

**The problem.** A quiet world of 3,000 simulated peers, with no churn and no fault, took the reference load with a p50 of 3,265 ms and a p99 of 7,138, at 5.9 times the payload, and did not heal in 15 s.
It struck one of two seeds at 2,000 peers and none of three at 1,000. Cutting Europe off for 1.5 s set it off too. Safety held. All runs here are simulated, and each figure is one run.

```sh
printf 'name = "q"\ncalm_s = 3\nchurn.per_minute = 0\n' > q.toml; murmuration-lab sim q.toml --peers 3000 --seconds 15 --seed 1
```

**The chain of causes.**

1. A quiet batch's certificate is late, and one seat gossips a hasty suggestion.
2. That gives an old round substance, so the hubs seem mute at once. Stranded seats time out in the next batch and suggest again. Votes then go round by round, and rise from 2,000 to 200,000 a second.
3. A collector remade a certificate for every later sum if it was no news to itself, up to 15,000 times a second. Its pings timed out, and it then sent each copy to all hubs.
4. Hubs took 67 to 82 of the 90 for dead, and one that reaches under a quarter drafts nothing.

**The cure** breaks the chain in three places. A certificate is made once. A round in a lull is never called split, since the seats' empty pools agree. And in a large council nobody suggests during a quiet round's first attempt, so a suggestion needs a quorum's timeouts.
In one trial each, the first kept the hubs alive, and either of the others stopped the storm.

| p50/p99 in ms | Before | After |
|---|---|---|
| The command above | 3,265/7,138 | 632/728 |
| The same for 6 s, on seeds 1, 2 and 3 | Seeds 1 and 2 collapse | 632/726, 639/729, 643/766, with no contested round |
| Soon after the cut, at 2,000 peers | 2,685/4,399 | 637/747 |
| `hubs-lost`, 500 peers | 1,258/2,657 | 1,268/2,608 |

**The price** is that the second attempt of a quiet batch begins with no suggestion on its way. Nobody waits for such a batch.

**A wrong guess** was that publishers had given up the hubs. None had: the hubs seemed slow only once the storm had begun.

**Tests.** [`stories/lulls.rs`](../crates/core/tests/stories/lulls.rs) keeps a quarter of 100 seats deaf for 3 s, which sent 98 parcels before and sends none now. A test in `council/exchange.rs` counts the certificates. No test runs thousands of peers.
