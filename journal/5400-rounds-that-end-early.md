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

## What each step gained

These are simulated, as p99 in ms. *Near* has round trips of about 40 ms, 5 ms of jitter each way, 1% loss and the default mix of
lines. The LAN has syncs of 1 ms, and a game on half of each machine. The load is 20 events a second and 2 more for each peer.
Rows with one figure are the mean of six runs of 40 s.

| Step | Near, 4 | Near, 8 | Note |
|---|---|---|---|
| Before | 290 | 282 | Three runs of 12 s |
| Early ends, waiting a path, its jitter and 4 ms | 153 to 161 | 161 to 175 | Later calls were signed at the round's end |
| Signing at once, and waiting a path and 2 ms | 203 | 195 | 94 rounds were contested. One lost or late copy splits four seats |
| A path and 12 ms | 159 | 156 | |
| Naming an end only half a path away | 272 | 251 | With a path and 8 ms. Those who have not heard stamp for a round that is over |
| A path and a quarter, and 4 ms | 160 | 155 | |
| The same, with each parcel sent twice where packets are lost | 150 | 153 | |
| Twice, and a path and 4 ms | 142 | 146 | The simulator's jitter is independent for each packet, which flatters a second copy. So the wait also grows with stragglers |

- **Spacing the ends evenly** made a lone call on a LAN wait for the last round's interval. Letting the ends that are left share the rest of the period, with the shorter wait, took 8 peers from 37 to 29.
- **Riding everywhere was wrong.** At first every empty round rode with the next full one, as in a large council. That also postpones the empty rounds
  after an event, and restarts took 4.7 s in place of 3.6. Now only the rounds of a lull that has just ended ride.
- **Slow lines among fast ones.** One seat on 5 Mbit/s held 30 peers to a tempo of zero, so such a seat now has a faster one collect its votes. Its own
  parcels then came late, and gave a p99 of 430 to 490. Stamping them one to three rounds ahead gave 210 to 250.
- **Half a core** for the rounds, in place of 40%, had peers fall short of time and withdraw their tempo. On real peers 60% gave 33, 42 and 70 ms, so it stays.
- **A member that is alone keeps whole periods,** unless it has clients. It cannot measure its line, and a crowd that later joined a host on 1 Mbit/s took 37 s in place of under 30.
- **Debts** fall due after 32 rounds, which made a gateway's own game be refused after a burst of its clients'. So debts and backlogs stop early ends.
- **A client** took a gateway for one that was catching up if it sent 15 rounds a second. It now compares with the world's own pace.

## Results

Simulated, on the fresh seeds 101 to 103, as p99 in ms. Upload is the mean peer's, over the payload.

| World | Before | After | Required | Upload before | After |
|---|---|---|---|---|---|
| Near, 4 | 285; 293; 291 | 146; 152; 154 | 150 | 11 to 15 | 18 to 25 |
| Near, 4, three events a second | 289; 298; 285 | 148; 144; 154 | | 89 to 145 | 66 to 141 |
| Near, 8 | 286; 280; 279 | 149; 150; 147 | 150 | 19 to 20 | 32 to 34 |
| Near, 30 | 291; 280; 289 | 175; 240; 244 | 190 | 21 to 22 | 44 to 47 |
| LAN, 8 | 130; 130; 132 | 30; 34; 31 | 35 | 14 to 16 | 43 to 44 |
| LAN, 30 | 130; 133; 131 | 47; 47; 46 | 35 | 18 to 19 | 66 to 70 |
| Near, 8, all on 1 Mbit/s | 680; 630; 575 | The same | No worse | 14 to 16 | The same |

A world of 100 has hubs, and no tempo.

Real processes, on 32 quiet cores of an AMD EPYC, old (`27f454bb`) and new (`32b8bb5e`) in turn, on the seeds 54100 to 54102. The first and the last two rows ran side by side.

| World | p50 before | After | p99 before | After | Upload before | After |
|---|---|---|---|---|---|---|
| `bench/`, 20 members, 2,000 events a second | 83; 85; 84 | 27; 27; 26 | 133; 135; 134 | **37; 38; 36** | 1.6 | 4.0 |
| `bench/`, 5 members, 500 a second, beside another trial | 77; 77; 77 | 22; 24; 26 | 127; 127; 127 | 31; 36; 58 | 1.4 | 4.5 |
| A swarm of 4, near | 230; 205; 210 | 121; 106; 112 | 282; 258; 265 | 191; 160; 187 | 10 | 20 |
| A swarm of 8, near | 225; 214; 204 | 121; 114; 108 | 279; 267; 257 | 156; 171; 173 | 16 | 31 |

The stall after a kill was 109 to 112 ms before, and 106 to 115 after. The swarms miss 150. Their load begins as soon as all are live, and the
slowest calls waited 160 to 196 ms for their round's end, so the first second with no tempo may be the cause. That has not been traced.

**The roofline.** Among friends, four paths of 25 ms, three syncs and two checks are 112 ms, and the longest paths with their jitter make that about 145.
One vote in place of two would save 30. Among 30 on a LAN the processor allows a round every 20 ms, and a seal takes 20 more.

**What got worse.** A busy world pays for its rounds. Among four real daemons with events of 40 bytes, the log's bytes for each event rose from 1,236 to 1,762 at 5 a second,
from 427 to 884 at 20, and from 167 to 465 at 80. At 80 a second a peer's processor time rose from 53 to 152 ms a second. Retention thus holds less time,
and a replay takes longer. An idle world sends and writes what it did.

## What is open

1. **One liar can make honest calls take 2 to 3 s.** It names an end for every round, and hands half the seats a second parcel just after each. Only honest publishers
   refrain when rounds pile up. The likely cure is for a peer to ask for a tempo of zero when several rounds in a second are contested. [5840](5840-early-ends-under-faults.md) mends this, and the equivocator's case of the next.
2. **A round that seats ended early, and that is then sealed empty or with a veto, takes a whole period.** Clocks then jump forward, so world time gains up to a period each time.
   It would be better for the clock to wait.
3. **Some waits still count rounds,** and so pass up to eight times sooner: a suspension, the bar on an equivocator, the trustees' time to sign, the life of a client's signed event, the interval between checkpoints, and a council's epoch.
   A cut of 0.35 s in a busy world has a peer say `catching_up`, where it took a second. `lag_seconds` is too large by the same factor.
4. **Any relayed path, any silent member or any far one holds the whole world to whole periods.** A relay could ask for what its own line bears.
5. **Not measured:** a slow disk, a lone voter's guests on real peers, each language's session and a page. Nor has the fuzzer run 2,000 seeds. Of 391 among up to 48 peers none broke a promise; one was stuck and two were late, as they are without early ends.
6. **Votes that fill slow lines** are as they were. Such a world has no tempo, and would need a stride.
7. **The tempo is stored behind a mark of its own,** so that a ledger without one kept its bytes. It can become a plain field of version 3 until that is released. `ENDS_EARLY` can go once the default has held.
8. **At `32b8bb5e`, `fuzz --seed 2000156` had five newcomers stop as diverged,** in a world with lying contacts and no lasting ones. It passes before and after that commit. Its paths are probably too long for a tempo, so the members' words may only have moved the run. The cause is not known.
9. A friend 140 ms away has its first 60 calls refused while it learns to stamp ahead, with or without early ends.

## Tests whose premises changed

These assumed that a call takes over 150 ms, or counted rounds as time.

| Test | Change |
|---|---|
| Two stories of keys, and the ban of a client | They act 50 ms after the call in a world with a tempo, and 150 ms after it otherwise |
| `councils_hand_over_and_a_peer_that_was_away_follows_the_handovers` | Each tick lasts at least 0.5 s, as it did when calls were slower |
| `nor_the_rest_of_those_once_they_have_fetched_the_first_again`, and three known issues | They run in whole periods. With a tempo the first loses its point, one fails its premise, and two do not show |
| `a_client_whose_standby_dies_with_its_gateway_misses_nothing` | It runs both ways, and counts both from the quickest event in whole periods |
| The two tests of world time's pace in `deadline.rs` | They count periods |
