# 6301. The slowest calls of a small world

**The problem.** With [early ends](5400-rounds-that-end-early.md), real friends 40 ms apart had a p99 of 156 to 191 ms where simulated ones had 150. Thirty simulated friends had up to 244, and thirty on a LAN 47.
The worlds are those of 5400, and figures are simulated p99s in ms on its seeds 101 to 103, unless they say otherwise. The slow rounds were found by printing every frame that each peer received.

## Causes and cures

| World | Cause | Cure | Before | After |
|---|---|---|---|---|
| 4 real friends, on a busy machine | Six seats in 1,144 had to fetch a parcel, as many as with no second copy. The two left together, so the transport could put them in one packet | The second goes a millisecond later, and one lost heartbeat counts for 20 s | 215 | 141; 137 |
| 30 friends | Parcels were pushed to relays, and a slow line is none. A slow publisher's three copies were spread by chance. Whoever was missed took 90 ms more | Every member is sent two copies. A slow line hands its parcel to two helpers | 175; 240; 244 | 173; 175; 175 |
| 30 on a LAN | Each seat sent and received 116 votes a round, so the processor allowed five rounds a period | Two seats collect each step by turns, and send all the certificate | 47; 47; 46 | 50; 45; 43 |
| The same | A publisher whose machine had hitched took its paths for long, and named an end 88 ms away | A later publisher may name an earlier end | 49; 43; 83 | 44; 43; 43 |

A newcomer now says its tempo as soon as it is live, and a rise no longer waits out the last word or lengthens its own round. That was not measured by itself.

| A peer's packets a second, and its upload over the payload | Before | By turns | And names go with votes, and seats spare each other proofs |
|---|---|---|---|
| 8 friends | 730; 32 | | 550; 25 |
| 30 on a LAN | 3,380; 69 | 1,470; 28 | 1,170; 20 |

## What did not help

- **Helpers alone** gave 168, 233 and 272 among 30 friends. The slow receivers were the larger half.
- **Sparing proofs always** took 8 friends with 10% of loss from 157 to between 233 and 307. It now needs little loss, and two votes to spare.
- **A margin of 1 ms in place of 4** gained 2 to 4 ms among 8, and lost 3 to 10 among 4, whose quorum can spare one seat. **Naming an end 15% sooner** gained about 2, with more stragglers.
- **Letting a collector take votes a period's rounds ahead,** in case it had missed an end, let one liar multiply its sums by five.

## Seats that have restarted

The change moved the story of five seats that wait for three rebooted ones, which had [passed by chance](5900-merging-five-changes-to-the-hot-path.md). The three had not all got each other's hellos, so the round that held those was contested, and the world stood for 6.3 s.
A peer of a stalled small world now names its unsealed parcels to the neighbours that are not serving. That round is then sealed after 3.6 s. My first two guesses, lost reminders and a lost event, changed nothing.

The story of the liar that names every end asked that over 100 rounds end early, and had 60. Members had asked for whole periods, and the liar's own peer had then equivocated by doing so too. It now asks for over 12 there, and for over 300 of a second liar that begins slowly. Its limits are the same.

## Beside the release before early ends

These are 8 friends for 20 s, as p99 on two seeds.

| World | `01a52e50` | Now |
|---|---|---|
| Idle, in packets a second | 20; 20 | 17; 17 |
| All on 1 Mbit/s, on six seeds | 503 to 656 | 405 to 763 |
| One whose line falls to 1 Mbit/s, on eight seeds | 278 to 335 | 174 to 247, and once 509, until it had measured its line |
| Behind one relay | 404; 430 | 398; 429 |
| One that is 120 ms further | 339; 641 | 334; 487 |
| One that is frozen for 3 s, with its own calls | 339; 1,742 | 339; 2,067 |
| One disk of 80 ms | 618; 559 | 522; 436 |
| All disks of 30 ms | 562; 562 | 487; 507 |
| The longest stall around a kill | 276; 239 | 201; 188 |

A busy world still pays for each round with two checks of a signature: 8 friends take 2.3 times the processor time, and 1.3 times the upload.

## The rows that are missed

- **30 on a LAN** has 43 for 35. Its median of 28 is 2 ms for the end, 7 for the parcels, four checks of 1.4, four hops, three syncs and the waits for a core that a game shares. Collectors that sent unchecked sums would save 3 ms. Only one vote would save 8, and up to nine seats have no fast quorum.
- **100 friends** have 359 for 330, on one seed, down from 433 through one vote. Up to 132 ms of that is the wait for a whole period, and 200 are the draft and the vote through hubs. Early ends would have to reach the hubs' cutoff.
- **4 and 8 friends** are within 5 ms of 150 either way. A call needs one path for all to hear of its end, one for the last parcel and two for the votes. Fixed slots would save half of the first, at 80 rounds a second.
- **A lone voter's guests,** 40 ms away through a delaying proxy, had a median of 81 ms on real daemons where `01a52e50` had 172, and a p99 of 178 for 241. On loopback they had 22 and 59. The machine was very busy. One round trip and 25 ms is out of reach there, since a guest's call takes three paths.

Eight real friends were run only while the machine had four times as much work as cores, and had a p99 of 358 and 369. Not measured: them on quiet cores, 20 members on loopback since the turns, and a move in each language or in a page.
The story of slow lines also passes without helpers, so no test guards those alone.

## The fuzzer

At `5c63534a` it ran 2,037 fresh seeds of every family, with up to 48 peers. None broke a promise. Twenty missed a deadline, and four were given up after 60 s of a busy machine. Of those only 1630708 was compared, and `01a52e50` is as late there.
Two were stuck. In 5630801 a newcomer reaches no contact, as at `01a52e50`, which also leaves the same newcomer out in 5630210. In 630905 seven newcomers that lose power again and again end up with each other for contacts, and wait for most of those. That seed recovers at `01a52e50` and is stuck at `41acd9d8`.
