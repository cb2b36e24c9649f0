# Collectors, and why they kept collapsing

All figures are simulated, one run each, on a build with counters and switches that were not committed. Others' commits lie between the
rows, and the runs had 6 to 35 s of load, so compare within a table, and only roughly. [benchmarks.md](../docs/benchmarks.md) has the shipped build on fresh seeds.

## The problem

2,048 seats vote twice in each 100 ms round, and each must see a quorum of the votes. All to all is 40,000 packets a second for each seat. So a seat sends its
vote to one near *collector*. Collectors swap sums, and each hands the certificate to its own seats. A step crosses the world once, and has two near hops.

We did not build a tree or Handel's levels: each level can be another crossing, of up to 140 ms. Nor do collectors pass on unchecked sums, though that would save 1.2 ms:
one forged vote would then have its honest collector taken for the forger.

## Three collapses

Each had the same shape: something is slow, so more is sent, so it is slower.

**1. Sixteen collectors, on `lan`.** Fixed timeouts came before the certificates, and the repeats filled the queue. Now up to 64 seats all collect for themselves
(`e955670`), repeats back off, and patience follows what votes take (`011b927`).

**2. Sums, at any large size.** We found this by a result that made no sense: gathering votes for 8 ms in place of 20 made the median **40 ms worse**. Printing each
collector's queue showed lines of 15 Mbit/s with 200 ms in it, and weak ones with over a second. There were two loops.

- Each late vote set off another sum to all 68 collectors, 13 kB at a time, whatever the line.
- A repeated vote goes to two or three collectors, and each then served that seat for 20 rounds. One slow round trebled the work of the next.

Sums are cumulative, so a slow line can just send fewer. A collector now gives them at most half of its uplink, most new votes first, and only a first vote makes a client (`cc0e480`).

| p50, p99 (ms) | Before | After |
|---|---|---|
| `stale-views`, 1,000 peers | 1,437, 2,188 | 853, 1,025 |
| `skyreach`, 10,000 peers, the last 4 of 8 s | 795, 895 | 770, 872 |
| `region-lost`, 3,000 peers | 1,197 misses | None (with 90 collectors) |

**3. Handshakes, at each draw.** Seats tried collectors at random until two were near and fast, about 15 each. That is 450 handshakes for each collector, or ten seconds of a 1 Mbit/s
line, and such a peer missed its deliveries. Now a seat tries one at a time, and each answer refers it to others with fast lines (`8fad173`).

**And one deadlock, of our own making.** Collectors send no sums to one that is weak and has no clients. Once only first votes made a client, a blackout left every collector
without any, since all votes were then repeats. If all lines seemed weak, no sum was sent at all, and rounds took ten seconds each. The fuzzer found it (seed 2209360), and an old regression seed (648) caught it too.
Sums now go to everyone once seats ask again (`57a4e15`).

**A wrong guess.** At 10,000 peers `stale-views` left one weak peer behind (seed 710). We took it for a collector that one stray vote had made dial all the others, and stopped that (`58b03b7`).
The same peer fell behind again. The change is kept on reasoning alone, and the cause is still unknown.

## How many

At 3,000 peers, with sums paced:

| Collectors | p50 | p99 |
|---|---|---|
| 45 (√seats) | 816 | 1,450 |
| 68 | 723 | 828 |
| 99 | 713 | 819 |

√seats is the least traffic for each, but only the 60% on fibre are of much use, and a small region may have none. We kept 2√seats. At 10,000 peers 117 gained nothing over 90, and put more than
1% of the peers above twice the mean upload.

## Contested rounds

`cheaters` at 1,000 peers began with a p99 of 15.5 s, against a limit of 3.

| Change | p99 (ms) |
|---|---|
| Votes go first in the pacer; patience follows precommits; a suggestion with two versions is passed over | 4,589 |
| Sums are paced | 4,164 |
| More collectors, found by referral, that gather for 10 ms | 2,434 and 3,777, on two seeds |
| The first suggestions are made before the timeouts | 2,420, 2,493 and 3,296, on three |

Patience had followed prevotes, which take longest just when the seats are nearly split. So it doubled under attack. Precommits measure only the network.

A round that needs attempt 2 still takes about 3 s, and holds up those behind it. We considered having collectors tell their seats "you are divided", to save the timeout. Liars could
say that through every collector, by all voting there, so we did not.

## The last 90 ms

Medians at 10,000 peers, from the end of a round: the last parcel comes at 325 ms, the prevote at 335, its certificate at 515, the proof at 700, and delivery at 725. A step
is 87 ms across the world, 50 in its two near hops, and 40 in syncs, gathering and checks. On seed 12, with the first seconds left out, and from a p99 of 870:

| Tried | p99 | Mean upload | Kept? |
|---|---|---|---|
| Gathering for 5 ms in place of 10 | 866 | 2.88 | No |
| Announcing after 10 ms in place of 20 | 867 | 2.92 | No |
| Searching longer for a near collector | 870 | 2.87 | No |
| Seats push proofs to all near links | 870 | 2.85 | No |
| 0.95 balls for each peer, in place of 0.7 | 860 | 3.17 | No |
| Giving up on a request sooner | 862 | 2.86 | Half of it |
| **Hurrying parcels to the seats** | **839** | 3.02 | Yes |

The last is the idea that the council makes possible: only a fifth of the peers vote, and the rest have 380 ms to spare. So seats get announcements at once (4 ms), are preferred for the last push (8 ms), and
ask two holders for a late parcel (15 ms). With 1% loss and 75 requests a round, most peers lose one in every round, and a seat's vote waited for it.

**Wrong guess:** that the stable age mattered. Cutting it by 15% changed nothing, since seats wait for parcels that they know are coming. The spread sets the pace, and is where the next 100 ms are.

## Quiet worlds

Empty rounds cost as many votes as full ones. So one signature covers 16 of them, and sums go to two collectors in turn. That is slower, and at first it timed out, which made
suggestions, which woke the world: 164 kbit/s at 300 idle peers. Quiet batches now get three times the patience. `idle` passes at 10,000 peers, where collectors are under 1%.
**It fails its limit of 100 kbit/s at 2,500 peers and at 300,** since a collector's certificates alone can take that.

**Waking.** In `wake` one round was always contested. We took it for the first, but a trace of the prevotes showed the sixth, just as the last quiet batch was sealed. That moved every head by 16 and more at a stroke.
Until their next heartbeats all links seemed too far behind to relay, so for a round peers had nobody to push to or listen to. Links are now compared with a head that follows without jumps.
On seeds 12 and 13, p99 went from 1,477 and 1,249 ms to 742 and 713, with no contested round.

## One room

`lan` had a p99 of 124 ms, and we suspected the timeouts. But one round in seven was contested, and the timeout only set the price. Fifty peers are two more than a full mesh, so some must ask for each parcel.
The stable age was 2.3 ms, and the announcement alone waits 2 ms for company. Beyond a full mesh it is now three quarters of a round at least. On seed 12, p50 went from 57 to 22 ms, and p99 to 30 (runs of 10 and 5 s).

## Short of processor time

`tests/starvation.rs` gives 40 peers a third, and a sixth, of the time that they need. With the council they took 27% of the calls at a third, where the test demands 90%. Each turn sent votes to 39 peers in datagrams of their own.
A starved peer's votes now wait for a link's next datagram. At a sixth we first blamed admission, and sparing light publishers changed nothing. Counting refusals showed that a third of the admitted calls expired in
the queue, since a starved peer signs only once in four turns. Its calls now wait that much longer, which gave 31% against the 30 demanded.
Sparing the light publishers of a small world then gave 33%. That is little slack, and the sampled vote was cheaper here.
