# Measuring the price of order

We expected unordered gossip to be much faster than Murmuration, and wanted to know by how much.
[67](67-benchmarks-of-the-sampled-vote.md) has the results for iroh-gossip. With its defaults it was slower, so most of the work
was making sure that this was not our doing.

- **Its own driver.** The simulator's `Node` trait delivers ordered blocks over lossy datagrams. iroh-gossip
  has no order and assumes reliable streams, so it would have failed for reasons that are not its own.
  `bench/gossip` takes the lab's schedule, payloads, links and rule of who is owed what, and adds streams.
- **No congestion control.** By Mathis's formula, 1% loss and a 150 ms round trip hold a Reno-like
  sender to about 0.9 Mbit/s, and one copy of the full load is 2.2. The simulator spares Murmuration
  congestion control, so we spare both.
- **Tuning, on a seed that is not reported.** Its source calls its timeouts guesses, and advises fitting them
  to the overlay's diameter. We guessed that longer ones would suit this network. They save bytes and cost
  time. Simulated, 1,000 peers, 50 events/s, seed 9:

| Neighbours | Graft timeouts (ms) | Other | p50, p99 (ms) | Upload (x payload) | Missed |
|---|---|---|---|---|---|
| 5 | 1,000, 250 | announce every 100 ms, no optimising | 1,412, 4,153 | 2.7 | 8,013 |
| 5 | 500, 200 | | 1,397, 2,537 | 4.7 | 0 |
| 5 | 80, 40 | **the defaults** | 762, 1,305 | 6.4 | 0 |
| 5 | 80, 40 | optimise at 2 hops | 767, 1,261 | 6.5 | 0 |
| 5 | 10, 40 | | 614, 1,036 | 6.7 | 0 |
| 8 | 10, 40 | **"fast"** | 403, 675 | 11.7 | 0 |
| 12 | 10, 40 | | 318, 552 | 17.7 | 0 |

We publish the defaults, and "fast", which at 200 events/s spends about as many bytes as Murmuration.
