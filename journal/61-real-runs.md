# What real processes showed

Every run here is `murmuration-lab swarm scenarios/NAME.toml --peers 100 --rate 200`, seed 1, unless it
says otherwise, on a 32-core machine shared with other work (load average 60 to 135). None broke order, at-most-once,
only-if-broadcast or resume, and each had one world. A scenario that failed was run again only after
something had changed. [67](67-benchmarks-of-the-sampled-vote.md) has the last runs.

## 1. A busy machine looked like a narrow uplink

| Run | Core for each peer | Accepted | p99 | Longest stall |
|---|---|---|---|---|
| `skyreach`, the first sealed-round code | 4.0%, all it could get | 1.4% | 19.7 s | 112 s |
| 30 s of it at `f732505` | 5.2%, all it could get | 14% | 19.0 s | 22 s |
| The same, with scheduling priority | 10.7% | 100% | 0.83 s | 0.8 s |

In the first two, some peers had not caught up by the end, which the checker counts as a violation.
The simulator could not have shown this, because its peers take no time to think. A real peer that waits for a core
sees every round trip grow, took that for a queue in its modem, and cut its estimate to the floor: one
said 62 kB/s. It then stopped relaying, every round was contested, and the estimate needed 100 s to recover.

`e91d1b8` measures the uplink with probes instead. Afterwards (`0cdb44a`, 60 peers) we confined peers that
needed about 5 cores to 2 for 10 s with `taskset`: the median went from 0.68 to 1.0 s, nothing was missed, and
it was back within 2 s. A lasting famine is another matter. At 1.7% of a core each, 100 peers still accepted
only 11% of calls.

## 2. A newcomer took 25 s to join

The full `skyreach` at `0c0064b` had 1,389 misses, with one newcomer replaying history for 20 s. It sizes its
requests by the rounds that it has seen, and a world's first rounds are empty. So it asked one server for 1,024
rounds, got the 256 KB that a reply holds, and asked again, one reply at a time.

In the simulator (30 peers, 20 quiet seconds, then 200 events/s and five newcomers; seeds 1 to 3) the slowest
join took 10.2, 11.2 and 9.0 s. Giving every server a share, and resizing from each reply (`8c83f27`), made that
4.2, 4.8 and 3.6 s. The real run then had no misses. It still failed, with a p99 of 1,379 ms, on a change to
spreading that the simulator showed too (1,184 ms), and passed at `96e4808`.

## 3. After a hold, the world limped

| Scenario | At `f732505` | Later |
|---|---|---|
| `partitions` | passed, but 95.2% accepted, p99 9.0 s | 99.99%, 1.6 s (`96e4808`) |
| `power-loss` | failed: 94.3% accepted after the blackout, p99 3.1 s | 100%, 0.9 s (`0cdb44a`) |
| `mass-crash` | passed, but p99 5.1 s | 1.0 s (`96e4808`) |

For 20 to 35 s after each hold, rounds sealed in bursts and most were contested. The simulator showed the same.
Our guess was that a clock stopped at the window's edge publishes into rounds that slower peers have not
opened. Stopping it 8 rounds sooner cut the simulated `partitions` from 235,000 late events to 137,000 and its
p99 from 8.3 to 5.5 s, so that was only part of it, and we did not keep the change. The right-hand column
came with the later changes to the uplink, spreading and stamping; we did not separate their effects.

## 4. The simulator needed no correction

Its wire costs were taken from the transport's benchmark, and have held through three versions of the protocol:

| `skyreach` at | p50, real and `sim` (ms) | p99 (ms) | Mean upload (kbit/s) | p99 peer's upload (kbit/s) |
|---|---|---|---|---|
| `0c0064b` | 750, 753 | 850, 854 | 1,115, 1,141 | 1,882, 1,874 |
| `8c83f27` | 703, 696 | 1,379, 1,184 | 1,323, 1,346 | 2,132, 2,202 |
| `96e4808` | 634, 638 | 730, 738 | 1,371, 1,386 | 2,241, 2,415 |

The one gap over 15% is the middle p99, in a run whose peers waited for a core 27% of the time.

## 5. Eight machines, rehearsed on one

`scripts/rehearse DIR --peers 100 --rate 200`, with the core of `8d2bc72`: one namespace killed and restarted,
one paused, real partitions of 2/6, 4/4 and one way, all killed at once, and one lost. There were no violations
and no misses in 2.6 million owed pairs, and one world. It failed `skyreach`'s limits for a calm run, with
97.4% accepted and a p99 of 5.5 s, from the limp above. The eight histories took 1.0 MB, and the clocks' stated
error was 0.08 ms. Each interface sent 92 to 96% of what its peers' sockets counted, which fits: an eighth of
their packets stay on the machine, and Ethernet adds 14 bytes to each of the rest.
