# 1241. A crowded world: the hubs' uplinks, and rations

All runs are simulated, with the processor charged, on `skyreach`'s network and seed 1. Each figure is from one run. Latencies include a caller's retries after a refusal.
Unless it says otherwise, `capacity_bytes_per_s` is raised to 1,638,400.

## The hubs were the limit

**How it showed.** 3,000 peers were given 5,000 events a second, and after 4 s twice that. They accepted 50% of the calls, at a p99 of 3,466 ms, and 64 rounds were contested. Drafts left 400 to 700 ms after their rounds, where 160 is usual.

A hub's line carries about 560 KB in a round. Among 1,000 peers at only 5,000 a second, the busiest sent 517: 160 to feeders, 150 of drafts, 107 of reports, and 86 of sums and certificates.
Its acknowledgements and its answers to pings waited behind all that. Publishers then repeated their parcels, and the mean hub's certificates grew from 10 KB a round to 80, most likely because hubs took each other for dead.

**What was changed** (`a09a6ea7`). The parts were measured only together, but for the bytes.

- A draft has names and no versions. A seat tries the first version of each, and otherwise asks a link for the list. The mean hub's drafts fell from 26 KB a round to 4.
- A parcel goes to four hubs, or three, once the stream is over 400 or 500 KB/s. Reports fell from 48 KB to 37.
- Acknowledgements, pings and their answers overtake the queue, and reports go ahead of the feeders' copies.
- While gossip alone could not carry the stream, a publisher bears four times as many failures before it turns to that.

| 1,000 peers: 1.5 s at 5,000, and 3.5 s at 10,000 | Accepted | p50, p99 (ms) | Repeated parcels |
|---|---|---|---|
| Before | 88.1% | 944, 1,680 | 411 |
| With those changes | 95.9% | 807, 1,240 | 151 |
| And admission at the mean uplink ÷ 2.15, in place of 2.4 | 99.6% | 861, 1,323 | 145 |

**The run of 3,000 has not been repeated.** At 10,000 a second the trees are now the slow part: a parent has room for three children, and gives up to 91% of its line. Seats have the certificate of prevotes after 390 ms, and the set after 570.

**The default capacity stays at 1,310,720.** A stream of 10,000 small events takes about 1.35 MB/s, so the default refuses a part of it. Raising it would not bring that rate under a second,
and it would let every flood grow by as much before the throttle begins.

## Rations

`d19d9455` takes a backlog off the capacity, as RCP does, and lets publishers back in by degrees. `9bcf5a3f` has feeders warn of a surge, since overrun trees show most peers less of the stream than before. The runs that chose these were lost.
They had two faults, which the tests of floods found.

1. **The backlog was measured against the smallest limit,** which may be the setting, or a relief that anyone can ask for. The rounds that are always under way then passed for a backlog. It now comes off what the lines carry.
2. **A ration grew only while the world had room.** Cheaters can keep it full, so an honest publisher's ration only ever fell.

| A ration rises at once up to | A quiet flood among 60: calls never refused | 20,000 a second offered to 400 peers: accepted a second, contested rounds, hung calls |
|---|---|---|
| One even share | 91.4% | Not run |
| Eight | At least 99% | 9,757; 25; 10. Rounds swung between 42 and 312 KB |
| Eight in a full world, and else one (kept) | 99.5% | 10,082; 4; none |

The runs of 400 begin with 1.5 s at 5,000 a second, and last 9 s. In the last, 98.2% of the refusals came within a round, and the p99 was 3,092 ms. Its rounds still swing between 80 and 220 KB, about every 2 s.

**Large events on a loaded machine** were blamed on the rations too. Four real peers with rounds of 20 ms took only seven events of 16 KiB from each batch, for 17 s. That fits neighbours that have never probed their lines,
so a small world's peers now probe however short of time they are. This is a guess: it was not tried on those peers, and a simulated busy world accepted 22 a second with it and without.
