# 9201. Ticks that only glance, and fuller copies for the feeders: built and not used

**The problem.** A seat with no child has over 100 ticks a second where it needs about 22, and checks six signatures at a time ([9200](9200-what-a-peer-does-in-a-second.md)). [Halving the ticks](5500-cold-caches.md) saves 6 to 8%, but delays every hop.

## Glances

"Have a peer at the end of a tree work only when something cannot wait" keeps the driver's pace, but lets the core skip up to three ticks in four. A draft, a certificate, a request, or the parcel that may complete a set makes the next tick a whole one.
We expected 6% of such a peer's main thread.

| | Whole ticks, of all | A peer's time, side by side | That of the cheapest third |
|---|---|---|---|
| 240 simulated peers on idle machines, with a p99 of 597 ms | 117 of 163 | | |
| 72 real peers that skipped 45% of the rounds | 75 of 90, for a seat | 0.0 ± 1.0% | −1.5 ± 1.2% |
| The same with rounds of 200 ms and half the load | Not counted | −0.4 ± 0.9% | +0.7 ± 2.2% |

No gain showed, for about 150 lines and timeouts that could be half a round late. The peer still wakes and reads in each tick. And a busy world, which needs the time, has already lengthened its ticks, so few are left to skip.
A real world of 72 has few peers at the ends of its trees, and each of them publishes often, so a large idle world might gain a little more.

**The wrong guess** was that such a peer mostly has nothing outstanding. In the first version it skipped 2% of its ticks, because half of the time a batch had been overtaken, and a quarter of the time a hub had yet to answer. Those had to become deadlines.

## Fuller copies

"Have hubs gather early parcels for the feeders while the world skips rounds" holds a hub's copies until they fill a datagram, or the round's last parcels are due.
In one real run of 72 peers they grew from about 600 bytes to 740. But feeders then heard of parcels before they had them, and asked 17 times a second for each peer, where they had asked 8 times.
That leaves about 3% fewer packets, for parcels that have less time to be mended. A sluggish world already gathers them.
