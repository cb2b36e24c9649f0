# 4202. Keeping a starved peer level

**The problem.** A real peer with under about 7% of a core fell 3 to 5 s behind, although each proof reached it only 0.2 s late. It waited 2.4 s for the sets. Five causes fed each other:
it signed votes that came too late and checked prevotes whose proof lay further down its socket; its parent dropped it after 0.5 s of silence; it took its own wait for a swamped downlink; it waited for its parent even after a round was sealed; and the replay that followed cost it its next parent.

**Each cure alone.** These are real peers that shared a core with 16 busy threads, and the median of six. Differences under 500 ms are probably noise.

| Change | Behind the others (ms) |
|---|---|
| None | 3,490 |
| Drain the socket before each tick; the kernel's timestamps in full; batches of 256 signatures | 3,058; 3,353; 3,403 |
| A scheduler slice of 0.1 ms; shorter turns and steady heartbeats | 3,507; 3,511 |
| Replay sooner, and check no proof twice (not taken) | 2,162 |
| **A.** A late seat abstains while the world goes on | 2,099 |
| **B.** Waiting proofs are checked first, and their prevotes not at all | 2,265 |
| **C.** Parents bear 2 s of silence, and keep batches as long | 2,604 |
| **D.** A peer's own lag is not a swamped downlink | 3,562 |
| **E.** It does not wait for its parent once a round is sealed | 3,365 |
| A, B and C | 130 |

With B and C, adding D and E took the p99 from 2,271 to 1,440 ms. With 30 of 120 real peers on two cores, all five took the world's p99 from 3.4 to 4.8 s down to 1.2 to 1.3 s, and 43,628 misses to none. **The cliff moves to about 5% of a core, and is not gone.**

Those runs had a first form of the change. What differs now was measured only in the simulator:

- Only a certificate that would have to be checked is put off. Putting off every copy of a proof forced a tick for each.
- A silent child keeps its place, and no longer counts as alive for other purposes.
- A seat abstains by the age of its unsealed rounds, and not by the movement of its own head.

| Simulated, 100 peers, seed 1 | Before | All five | Without A | B | C | D | E |
|---|---|---|---|---|---|---|---|
| p99 with 15 on full machines, ms | 1,611 | 1,390 | 1,461 | 1,429 | 1,495 | 1,443 | 1,406 |

In [`stop-and-go`](../scenarios/known/stop-and-go.toml), seats waited for a set in 205 rounds and replayed 37. Now it is 8 and none, and 103 without C.

## Abstaining cannot stop a world

A seat abstains only while all of these hold. It waits over half a round for each turn. Under a quarter of its neighbours are slow or silent. No round was contested in the last 300. And each ended round that it has no proof of is under ten rounds old, unless its neighbours have passed that round and its head still moves.

Neighbours can lie about the second, so the argument uses only the last. If a round needs the seat's vote, that round gets no proof and grows old. A false claim that it is sealed counts only until the head has stood still for the time of a seal. From then on the seat votes in every open round, step and attempt.
So each vote leaves a bounded time later than it would have, which is a slower network to all the others, and [progress](../docs/proof.md#progress) holds under any bound. A certificate of prevotes that it ignored is one that was lost, and is sent again when it repeats its vote. Safety never depended on a vote being cast.

**The first form was live and useless.** A story gives two thirds of the seats five turns a second, and tells each that it alone is slow. The world sealed, the seats abstained again, and it stalled for up to 3 s, and once said `holding`. Without abstaining no call took over 1.4 s.
The rule about contested rounds cures that, since a proof of a second attempt cannot be faked. Such a world now stalls at most once in 30 s, and only if most neighbours lie.

**Tests.** [`stories/stragglers.rs`](../crates/core/tests/stories/stragglers.rs) has both sides of abstaining. B, D and E have no test that fails without them.
