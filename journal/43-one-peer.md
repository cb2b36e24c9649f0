# What one peer costs

The target is 20% of a core and 100 MiB at 2,000 events a second with 10,000 members, and the aim
is half of each.

No machine runs 10,000 real peers, and a small world is too cheap: fewer publishers sign fewer parcels.
So the simulator records every input of one peer of the reference workload, and the `one_peer` example
gives them to the shipped core again at their real pace, with real QUIC links and a real log. It stops if
the peer strays from the record. It leaves out the HTTP API (0.5%, [45](45-local-api.md)) and the 1 MiB
of deliveries kept for readers, and its far ends answer over loopback.

```
murmuration-lab tape scenarios/skyreach.toml --seconds 42 --out skyreach.tape
cargo run --release -p murmuration-lab --example one_peer -- skyreach.tape
```

At ad65239, on 32 cores at a load average of about 60, which inflates CPU times. Ranges are over
10 s windows. Taping 10,000 peers took a minute for each simulated second, so it was stopped early.

| Members | Under load for | Plays | CPU | Memory |
|---|---|---|---|---|
| 10,000 | 20 s | 4 | **12.9 to 15.2%** | **19 MiB** |
| 10,000, signatures checked one by one | 20 s | 2 | 15.7 to 17.1% | 18.5 MiB |
| 64 | 230 s | 1 | 10.1 to 12.5% | 11.7 MiB at first, 12.8 from 110 s on |

Both targets are met, and the aim for memory. The aim for CPU is not. That memory stays flat has been
seen for minutes in a small world only. A peer also syncs 35 times a second and writes 0.7 MB/s, which
is 60 GB for a day at full load: its notes on votes are as large as its blocks.

## Where it goes

By `perf`, at 10,000 members: signatures 34%, the kernel 25%, allocating and copying 12%, QUIC and
this library 11%, the protocol's own code 9%.

**Signatures in batches** (ad65239). They were 47%. One takes 50 µs alone, 32 µs in a batch of four
and 27 µs in a batch of eight. Parcels that are not to be pushed further now wait for the next tick,
at most 6 ms, which is when anything that they lead to would be sent. Simulated at 300 peers, with all
parcels waiting, the median latency went from 881 and 889 ms to 877 and 894 ms on two seeds; p99 moved
by 0.8 s, once each way. A newer curve library with AVX-512 would save only a tenth more.

**Reading the socket on a timer** (dfa169f) lost. Waking for each of 1,500 packets a second looked like
15% of the profile, so a busy socket was read every 2.5 ms instead. Side by side, that took a peer
from 13.4% of a core to 13.0%, which is not worth a millisecond on every hop.

Later: [waking once a tick](44-waking-less.md) overturned that, and [the log](48-parcels-once.md) now writes a parcel once.
