# The baseline: EpTO as published

**The baseline is commit `ed23ad7`.** Every figure here is from that commit. The
same protocol lives on in the simulator, as `murmuration-lab sim --protocol textbook`.

## What was built

EpTO's dissemination and ordering with logical clocks (Matos et al., Middleware 2015), on signed
events, a Cyclon view of 32, and a durable log. Fanout K and time to live come from its lemmas, with
1% loss, 5% churn a minute, and the smallest safety factor that they allow:

| Peers | K | TTL in rounds |
|---|---|---|
| 100 | 17 | 29 |
| 10,000 | 23 | 55 |

So the lemmas alone overrun our 40 rounds. We changed three things:

- The pseudocode compares only timestamps with the last delivery, so a late event that ties can slip
  in. We compare the whole key.
- The paper is given n. A real peer estimated it from the 128 smallest keys that it had heard of.
- A ball goes out newest first. Our first version sent it in key order, so a weak uplink dropped the
  peer's own new events first. It missed 1.2% of pairs at 100 simulated peers and 50 events/s (30 s),
  against 0.2% now (10 s). That was our flaw, not the paper's.

## 100 real processes

Reference network, 50 events/s for 30 s, 30% churn a minute, and a tenth killed at once with kill -9:

    murmuration-lab swarm scenarios/textbook/churn.toml

No violation of any kind, one world, and no miss in 123,881 owed pairs. Latency was 2.19 s at the
median and 2.89 s at p99. Each peer sent 22.7 Mbit/s, 592 times the payload, and took 12.7% of a core
and 27 MiB (32 cores, load average 16 to 27). We had expected misses. This seed had none; the
simulator finds 99 in 49,600 at the same size and rate.

## Growing until it collapses

Real processes on one machine, 10 s each, one run each:

    murmuration-lab swarm scenarios/skyreach.toml --peers N --rate R --seconds 10

| Peers | Events/s | p50, p99 (s) | Bytes sent per 100-byte event | Core per peer | Missed pairs | Worlds | Load average |
|---|---|---|---|---|---|---|---|
| 10 | 50 | 1.07, 1.29 | 18,100 | 7% | 0 | 1 | 19 |
| 25 | 50 | 1.48, 1.75 | 41,200 | 9% | 0 | 1 | 30 |
| 50 | 50 | 1.91, 2.37 | 42,900 | 7% | 0 | 1 | 46 |
| 100 | 50 | 3.65, 4.89 | 53,100 | 6% | 0 | 1 | 70 |
| 50 | 200 | 2.73, 3.19 | 20,000 | 15% | 98 of 99,400 | 3 | 52 |
| 50 | 800 | 3.33, 4.28 | 5,000 | 19% | 1,387 of 398,350 | 48 | 42 |
| 50 | 2,000 | 8.38, 15.96 | 13,800 | 11% | 17,232 of 113,400 | 50 | 96 |

Other work kept the machine busy, so from the second row on the CPU column is what a peer got and not
what it wanted. The 100-peer row took 1.5 s longer than the run above for that reason. Bytes per event
fall with the rate only because the uplinks are full, at a mean of about 32 Mbit/s. In the last row 12%
of the calls were accepted, every peer had a world of its own, and 38 receipts did not match their
events, which we did not look into.

Simulated, with `sim` in place of `swarm`:

| Peers | Events/s | p50, p99 (s) | Bytes sent per event | Missed pairs | Worlds |
|---|---|---|---|---|---|
| 100 | 5 | 1.41, 1.65 | 83,300 | 0 of 4,100 | 1 |
| 1,000 | 5 | 1.99, 2.25 | 181,300 | 0 of 40,576 | 1 |
| 100 | 50 | 2.25, 2.69 | 66,400 | 99 of 49,600 | 2 |
| 100 | 200 | 3.19, 3.85 | 20,300 | 393 of 198,800 | 5 |
| 100 | 800 | 3.97, 5.22 | 5,200 | 7,555 of 796,700 | 100 |

It collapses at about 200 events/s, a tenth of Skyreach's rate, with a two-hundredth of its peers.

A TTL of 29 rounds delivers in 14. The counter counts hops and merges by maximum, so it races ahead
of real time, and the lemmas' margin is not the one in force. The final protocol counts real rounds.

## The copy in the lab

It is told n, as in the paper, and checks no signatures. On the third simulated row it gives 2.44 and
2.90 s, 70,100 bytes, and the same 99 misses and two worlds. The simulator's model of the transport
changed in between.
