# The simulator: windows, not a queue of events

**Problem.** The reference workload is 10,000 peers that each send about 1,300 datagrams a second:
13 million a simulated second, with about a million in flight. Sixty simulated seconds have to fit in
20 minutes on 32 cores, which allows 49 µs of processor for each datagram, the protocol included. A
seed has to give the same run on any number of threads.

## Options

Only the third was built. The others were ruled out on paper, so they have no measurements.

| Option | Why not |
|---|---|
| One heap of events | One thread: 1.5 µs a datagram for everything, and each event finds its peer's state cold. |
| Optimistic threads that roll back | Needs a cheap copy of a peer, and the core is not built for that. |
| **Windows of the network's least delay** | Chosen. |

No packet on the reference network takes under 14 ms, so within 14 ms no peer can affect another.
Each peer lives through a whole window alone, with its 18 or so datagrams and its timers, while its
state is in the cache. Threads meet 71 times a simulated second.

- **One run on any number of threads.** Each machine has its own random streams, and takes packets in
  the order (time, sender, sender's count). Nothing depends on which shard a peer is in, so the number
  of shards can follow the number of threads. A test compares whole histories on 1, 2 and 3 threads.
  It also shows that the memo which peers share does not change what they do.
- **No thread frees another's datagram.** Bytes are copied into pages for the receiving shard, and
  from there into pages for the window of arrival. [Reusing those was a mistake](57-simulator-memory.md).
- **Four shards a thread**, so that a thread which loses its core does not hold up the rest.

## Speed

`cargo run --release --example sim_overhead -- PEERS THREADS` runs peers that send 1,300 datagrams of
400 bytes a second and do nothing else. The machine had 32 cores and a load average of 43.

| Peers | Threads | Packets a simulated second | Real seconds for one | Memory |
|---|---|---|---|---|
| 1,000 | 1 | 1.3 million | 0.42 | |
| 10,000 | 8 | 12.8 million | 1.42 | 4.0 GB |

So the simulator takes 0.3 to 0.9 µs of the 49. With the real core (300 peers, 200 events/s, `perf`)
its largest function had 2% of the samples. The rest is the protocol, and mostly the vote.

## Wrong guesses

- **Acknowledgements.** The first model followed RFC 9000: one for every second packet, and within
  25 ms. That made 24% of all packets in a run of the textbook protocol something other than a
  datagram. The library's transport lets them ride on datagrams instead, and the model now follows its
  measurements: 60 bytes a packet. `journal/41-transport.md` has those.
- **Windows on a crowded machine.** Every window waits for its slowest thread. At a load average near
  100, four threads got 1.4 cores' worth. Many small runs should each have one thread, as the fuzzer's do.
- **A newcomer during a total power cut** was given no contacts, could not start, and was counted as
  healthy. That failure of `power-loss` was the schedule's. It now names peers that will return.
