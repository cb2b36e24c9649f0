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

## What is modelled today

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### What is modelled

| Part | Model |
|---|---|
| Links | A drop-tail queue each way, access and backbone delay, jitter, reordering, duplicates, steady and bursty loss. The swarm uses the same code. |
| Other traffic | A video call at a fixed rate, or an upload over TCP Reno, packet by packet through the peer's own uplink queue. |
| Transport | Each packet costs its datagrams plus 55 bytes. Signs of life, knocks with the library's own back-off, handshakes (2.8 KB each way and one more round trip), redials, resets and idle closes are charged and take their time. A dial reaches only the address that it names. |
| Routers | A packet gets in only from an address and port that was lately sent to. A router shows everyone one port, or each far end another; idle mappings expire. |
| Relays | As in the library, whose own code picks a peer's address and two homes; a dial goes direct and through the relay at once; hole punching with back-off; budgets for each relay and client; 1,024 connections. Envelopes cross the relay's own line, and a new contact goes through the order. Peers that can be dialled know it, as with `--advertise`. |
| Disk | Group commit, with log-normal sync times. A power loss keeps synced records and, if torn, some of the sync under way. A crash may keep any that were appended. Roll-back, retention, slow and full disks. |
| Timers | Each has its own origin and speed, and fires at most once a millisecond. |
| Processor | A peer works on one core at a time, and pays for its work. A step's outputs leave when its work is done; until then packets (up to 1,000), calls, the timer and the disk's news wait. |
| Start | The first peers begin with a log that lists them all, and warm up before time zero. They skip the fence, so a real start is like a power loss of them all. With `grow_s`, one peer founds the world. |

Not modelled: the bytes of the log on disk, which the swarm and the library's tests cover. Nor are two
peers behind one router, or relays that cheat. The core has
no input for the wall clock, so jumps of it do nothing. Peers share the memory of equal events,
rosters and blocks, and the results of signature checks, but learn things only by message.

### The processor

A peer pays a fixed time for each wake-up, packet, KiB and handshake, and a measured time for each signature of a vote, a join or a replay. Votes' signatures are faked at their true size.
By default each peer has a machine of four cores, of which a game keeps two busy. A scenario can change all of that.

A machine at load *u* has a *crowding* of about 0.7*u*³ ÷ (1 − *u*), which comes and goes within about 60 ms. Its peers wait for a core, work more slowly and pass packets later, all in proportion to that. Above 8 cores the power is higher, and it is 7 at 32.
What a peer does thus slows the others on its machine.

**The model is optimistic, so judge speed on real peers.** [Its default costs](1103-earlier-releases-and-a-beacon.md#the-simulator-beside-real-peers) gave about half of the real p99 among 175 and 200 peers, at `8d3d7b3`.
[`one-machine`](../scenarios/models/one-machine.toml) is fitted to later runs on one machine of 32 cores. With two votes, its p99 was 833 and 1,003 ms at 175 and 240 peers, where [real ones](5200-the-interval-follows-the-processor.md) had 799 and 1,053 to 1,093.

### Clients

A scenario with `[clients]`, such as [`clients`](../scenarios/clients.toml), gives every call a topic and has clients make most of them. Members run the shipped code for all of it:
they carry events that clients have really signed, and sign, collect and spread heads. The calls are those of the same scenario without clients, so the two runs can be compared.

| | Most clients | The sample |
|---|---|---|
| Code | None runs for reading. Their slices are really cut, for their sizes | The shipped client and gateway, from the link on |
| Topics | Drawn by how busy each is | As many, with about a hundredth of the events in all |
| Gateway | One in its region. Members that can be dialled and are neither leaves nor cheaters serve in proportion to their uplinks | Its own choice among as many gateways as the sample has clients. Up to a quarter of those are peers that stop |
| Cost to the gateway | Each packet takes its uplink and its processor, and so do 160 kB for each client that arrives | Not charged |
| Delivery | When its gateway's packets with a signed head arrive. A loss costs two round trips | The same, on a stream that keeps its order |
| A silent gateway | It moves after 2 s to one that has sent a head within 2 s, and has what that one has. That one is not charged for it | As the shipped code does |
| A gateway that is a hub | It is taken to have moved already. It gets the hub's heads through an idle line, which costs the hub nothing. To make up for that, the other members serve the scenario's whole number of clients between them | It looks for another |
| Publishing | Through the call's peer. A second try goes to another | One call in a hundred of its topics, through its own gateway |
| Churn | As the members', and each newcomer has a new key | They join over the first half of the load |
| The checker | Each call makes at most one event, under its client's key. Each event of a client's topics is proved to it in time | Also that its stream is exactly the world's events of its topics, at their positions |

A client's latency counts the publishing client's trip to its gateway. The members' counts from when the gateway has the call. The processor time of clients is not modelled, and nor are gateways that lie, which the client's own tests cover.

### A hostile network

Safety must hold under any timing, and random delays almost never find the worst. With an `intercept`
fault, the network reads each frame on its way into a peer, and delays, reorders or drops it by what it
says. It alters nothing. A peer that it covers is not healthy meanwhile, so only safety and the recovery
afterwards are judged.

- **`split`** attacks every round. Some parcels reach most seats only after they have voted. Only the `locking` share
  of the peers hear of a quorum of prevotes, and only the `sealing` share of a quorum of precommits, until `delay_ms` later.
  The rest time out, and are offered a set with the late parcels in it, which only the locks then keep from being sealed too.
  The network leaves a round alone after at most `attempts` attempts.
- **`scramble`** draws a fate for each receiver and each parcel, or each set in each step of each round.

Cheaters are in security.md. Those that cheat as `twins` run the shipped peer twice under one
identity, so they tell lies that nobody thought of.
