# 5300. Seats near the top of the trees

**The problem.** A round that is sealed on one vote waits until a quorum of seats holds its set. Among 10,000 simulated peers a seat had it 304/400 ms (p50/p90) after the round's end, where a feeder had it after 173/228.
Each level of a tree costs about 40 ms, and 83% of the seats were below the second. A peer chose its parent among about 40 links, and only 2% of all peers were a feeder's child.

**The choice.** Give the trees tiers that lots fill, let seats come first at every parent but a feeder, and have hubs introduce peers to the tier above. Send parcels on at once.

All figures are simulated, in milliseconds from the round's end unless they say otherwise, with `skyreach`'s defaults. Each is from one run of 3 to 6 s, on seed 1 unless it says otherwise. Repeats differ by about 8 ms.

## Each step, at 3,000 peers and with two votes

| | Call to round's end, p50/p99 | Feeder has the set, p50/p90 | Seat has it | Seats within two hops | Upload | Busiest line |
|---|---|---|---|---|---|---|
| Before | 98/188 | 164/196 | 264/352 | 56% | 2.09 | 46% |
| Lone calls and hubs' copies leave at once, and only fresh pongs count as slow | 98/180 | 126/160 | 220/304 | | 2.10 | 47% |
| And tiers, introductions, 67 feeders and a tighter search for near hubs | 96/156 | 136/176 | 208/280 | 97% | 2.17 | 61% |
| And a lead that is 10 ms shorter, and busy publishers using up to 15 hubs | 86/144 | 144/188 | 220/296 | | 2.14 | 55% |

The shorter lead brings the draft 10 ms nearer the call. It does nothing for the set, which only seems later because the round ends sooner after the call. A lead that was shorter by 6 ms more gained nothing, and trebled the late submissions.
The busiest line is a hub's: see [5301](5301-what-a-hub-spends.md).

At 10,000 peers, with the repeated tails below, a seat had the set after 224/312 and a member after 256/352 (303/399 before). A call waited 88/168 for its round's end (105/237 before).

## Old against new, at 10,000 peers

These are `27f454bb` and `f7490c6a` in turn, on three fresh seeds, for 7 s without the first. The new one also has [one vote](5001-racing-the-two-votes.md), and no repeated tails. No run had a miss, a violation or a contested round.

```sh
printf 'name = "q"\ncalm_s = 4\n' > q.toml; murmuration-lab sim q.toml --peers 10000 --seconds 7 --seed 5301 --from-s 1
```

| Seed | | Call to delivery, p50/p99 | Call to round's end, p50/p99 | Seat has the set, p50/p90 | Member has the proof | Busiest line |
|---|---|---|---|---|---|---|
| 5301 | Old | 649/788 | 100/236 | 296/392 | 544/576 | 49% |
| | New | 637/**810** | **156**/252 | 216/280 | 472/512 | **62%** |
| 5302 | Old | 728/840 | **172**/264 | 296/392 | 560/592 | 52% |
| | New | 576/686 | 88/156 | 228/304 | 480/512 | **78%** |
| 5303 | Old | 652/761 | 100/196 | 304/392 | 544/576 | 51% |
| | New | 582/747 | 90/184 | 228/296 | 480/528 | **61%** |

About 96% of the seats that have no other role were within two hops of a feeder. The set comes about 95 ms sooner at p90, but **the p99 is not yet 650 ms, and hubs give more of their lines.**

On two runs, one old and one new, most calls waited a round too long. That looks like the rule by which a publisher sends a round sooner if over a tenth of the hubs say that they are slow, though we did not trace it.
Counting only fresh answers had made that rule worse: a publisher has about five of those, so one busy or lying hub was enough. It now takes a majority. That was not measured at this size.

## Finding a parent

| Option | Result |
|---|---|
| Each hub lays out a tree for its subscribers, and tells each its place | An earlier trial, with parity and staggered cutoffs too, had seats at 164/242 with rounds that ended 105 ms after the call. It gave up the lot that keeps liars from taking the feeders' places, and its p99 on `hitches` was 885 ms against 790 |
| A hub names the subscribers that claim the least lag | Not built. A tenth of liars would get every introduction |
| A peer walks up the tree, asking each parent for its links | Not built. Each step is a handshake |
| Stripes, so that one relay serves 56 seats with an eighth of the stream | Not built. It saves one level, and by calculation trebles a seat's packets |
| **A hub names random strong subscribers of the tier above** | Chosen. The asker checks the tier on its own ledger, so an honest hub names liars in their share of a lot, and a lying hub costs three handshakes. The link is then judged like any other |

A peer changed parents only to save 35 ms, which is more than a level in one region, so the margin is now 18.
A hub had compared its true uplink with what a parent asked for, while its heartbeats offered an eighth of that. It thus kept asking parents that refused it, and 15 to 18 of the 90 hubs had none.

## What went wrong

- **Moving costs a narrow downlink the stream twice.** With climbing in every world, `burst-on-mixed-lines` (80 peers) had misses on 4 of 14 runs, against none of 12 before. The old parent went on pushing until its next review. It now stops at the child's heartbeat, which leaves at once, and a leaf does not climb. None of 12 seeds then had a miss.
- **Lags waver in a slow world.** `famine` had hung calls with the narrow margin, and none with the wide one. Nobody climbs while the world is sluggish, or among up to 512 members, where the trees are shallow anyway.
- **A hub that was over half of its line sent each feeder one copy.** A quarter of the parcels went through such hubs, so feeders had to ask for their last parcel in 25% of the rounds at 3,000 peers, and 34% at 10,000. Two copies over two lossy hops explain 4%. Such a hub now spares only the nearer feeders, and the share was 7% at 3,000 peers on seed 2.
- **A wrong guess:** that the slow feeders were those that hubs took for dead. Hubs took 0.2% of them for dead.

## Tried and left out

- **Pushing the last eighth of each round's bytes twice,** to feeders' children and to seats. At 1,000 peers it cut the p90 of Europe's seats from 264 to 236 and their p60 by about 12, against a run that had better feeders. Upload rose from 2.14 to 2.32 at 3,000 peers. One vote needs only a quorum to hold the set, so the p90 is not on its path. A parity would cost half as much, and needs a decoder.
- **All five hubs sending to each feeder.** No feeder then had to ask, and their p98 fell from 208 to 172. The busiest hub gave 65% of its line at 1,000 peers.
- **Cutoffs that are earlier at outlying hubs** gained 24 ms at the median in a model, and 4 at p99.

## Faults

| p50/p99 from call to delivery, two votes | Before | After, with repeated tails |
|---|---|---|
| `hitches`, 600 peers | 636/878 | 619/855 |

With one vote too, and a tenth of 1,000 peers lying as parents, it was 522/632 against 611/729 before. Among 1,200 peers with a new council of 400 seats every 96 rounds it was 539/662.
No cheater in the lab lies in introductions, so only a unit test covers that.

## What is left

- A region with under three hubs sends each parcel abroad, which adds 45 ms to its calls. Those calls were the p99 at 1,000 peers on seed 1. Taking two near hubs as enough was not tried.
- A new council's seats climb while the old one's still sit, and at 10,000 peers there are not places for both. That was not measured.
- Each of some 600 followers pings every feeder. Hubs could introduce those too.
