# Rounds that end early

## The problem

Eight friends with round trips of 40 ms waited 270 ms at p99, where two votes need 60 of light. Twenty real members on
loopback waited 134. The stage timings showed why: up to 100 ms for the round to end, and then a stable age of 85 ms
among the friends, which allows for a parcel that has to be asked for.

Shorter rounds are no answer. Simulated at 25 ms they gave 191 ms among 8 peers and 433 among 30, and at 10 ms 213 and 837.
An owner must also choose them for good. A packet-level model of publishers that send at once into fixed slots of 10 ms
gave 123 and 158 ms, and 18 and 22 on a LAN. It had no way to change the slot, and said nothing of all that counts rounds.

## What a seal costs

Measured on real peers: 0.25 ms for a vote, 1.2 for checking a sum, 15 and 13 µs to send and receive a packet, and 35 for a
wake-up. A sync took 4.9 ms of wall time on a virtual machine's disk. So a round of two votes costs a seat about 2.7 ms, and
0.16 more for each other seat. Eighty rounds a second take a third of a core among 8, and over half among 30. Each round
also sends about 570 bytes to every other seat, and puts a proof of over 100 bytes in the log. Whatever the design, a
world must pay that only while it has events, and only as often as it can afford.

## The options

None but the last was built.

| Option | What changes | Why not |
|---|---|---|
| (a) A sealed decision sets the length of a round | All that counts rounds as time, and the quiet batch, which would need spans of 128 | The window of 32 rounds would reach 0.4 s, even in a stall. A change takes one or two terms, so an idle world either pays for short rounds or answers its first call slowly |
| (b) Fixed fine slots, with runs of empty ones | The unit of every number in the ledger, in worlds of any size | A stored world would have to be renumbered, and a window of 512 slots has to be walked or kept as runs |
| (d) A round is sealed in instalments | Nothing that counts rounds. But pools, seats, statements, names, requests and heads need a second number, and the log, catching up, clients, topics and places all assume one block for each round | The widest change to the hot path, and the only one that needs a new argument for safety |
| (c) A parcel ends its round early | When a round ends, and what world time it takes | Chosen |

In (c) a vote covers one round as it always has, so the proof, the searches, the log's records, catching up and the clients'
checks are as they were. The ledger could already give a round no world time, for the rounds that clocks jump over. An idle
world has no parcels, and so no early ends. And whoever ends a round can see whether the world is keeping up, so a world in
trouble falls back to whole periods at once, with no decision to wait for.

Its price is a second path. Fixed slots need a slot and one path before the vote. Here everyone must first hear of the end,
which makes it two paths, or about 15 ms more among friends. On a LAN it is the faster, since a lone call waits for no slot.

## The design

- World time is counted in **periods** of `round_ms`. The clock counts periods, so steering it is as before.
- A parcel's first item may name an **end**. If every parcel of the sealed set names one, and the first of those is in the
  round's period, the round **ends early**, and the next one takes the rest of the period. Blocks carry their part of the period in
  256ths, so an event's time keeps its precision.
- A parcel that names none is a veto: its round lasts to the end of the period, and seats wait the old stable age. Large events on slow lines,
  hellos and calls that have missed twice go that way.
- Each member says in the order how many early ends it can afford in a period, by its paths, its line and its processor. The
  least of those is the **tempo**, and the ledger counts no more ends than that. A newcomer, a suspect, a 49th member or a
  snapshot's open count makes it zero. The most is 7, so that heartbeats still show a level neighbour within half a window.
- A call that finds no end named is signed at once, with the first end of which all can hear. Seats vote one longest path
  and 4 ms after it, and longer if more than one round in a hundred has had a straggler.
- Publishers end no round early while a member is silent, lags or is not serving, while a guest is catching up, or while eight
  rounds are unsealed. So every fault is handled at the old pace, and three quarters of the window are left for it.
- Usage, shares, the world's date, the memory of evictions and the followers' week of grace count periods. A term in which any round
  ended early evicts nobody.

I first meant a round to have any length, with the clock jumping by what was cut off. A fixed grid of periods is simpler:
an early round only adds one to the difference between rounds and periods, which is all that a heartbeat has to carry.
I also meant to do without sealed wishes, and let each publisher judge. But one liar could then force 80 rounds a second
on a world of slow lines.
