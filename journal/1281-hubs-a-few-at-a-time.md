# 1281. Hubs a few at a time, and no beacon

**The problem.** The seed of each draw also ranked the hubs, so all of them changed once a minute. Where every voter sits, peers had 32 rounds in which to find the new ones, and each hub shook hands with every other.
Real worlds collapsed at those draws, and one stopped for 1.65 s ([1002](1002-lateness-is-not-failure.md)).

| Option | Why or why not |
|---|---|
| Keep the hubs, and have each draw's seed pick a few new ones | Liars can grind a seed. With a sixth of the strong lines, 2²⁹ tries give them all 11 new hubs of 90, and eight draws give them all |
| Rank by a member's fixed lot and the time, as for feeders | A liar grinds its lot as it joins, for whichever minutes it likes |
| Renew an eighth of the *seats* at each draw | Eight seeds can each be ground, so the liars beyond the mean grow by about √8, and the quorum with them |
| Give the old hubs seats in the new council | All 90 may lie, so f would grow by about 70 |
| **One seed ranks all members for eight draws, and they go over to the next in eight batches** | Chosen. A seed still decides a whole set of hubs, so grinding gains no more on average than before. Nobody keeps a rank by staying |

**The price.** A lying hub stays for eight minutes, not one, though there are no more of them. In a world without certificates, a liar that picks a key to fit the seed now keeps that place eight times as long.

## Measured

Simulated, 30 s of the reference network, with the first 3 s left out. Each cell has seeds 1, 2 and 3. "Before" is commit 591e8ab4, whose draws fall to other members.

| World | Build | p99 (ms) | World stopped (ms) | Longest stall (ms) | Dials | Datagrams with no connection |
|---|---|---|---|---|---|---|
| 300 peers, 500 events/s, a draw in 96 rounds | Before | 787; 725; 727 | 271; 257; 255 | 521; 427; 437 | 28,525; 28,460; 27,980 | 17,710; 555; 9,953 |
| | Now | 725; 735; 699 | 312; 254; 216 | 415; 445; 418 | 23,202; 23,390; 22,059 | 634; 694; 429 |
| `busy-machines`, 200 peers | Before | 1,450; 1,260; 1,555 | 374; 315; 534 | 947; 819; 632 | 16,132; 16,015; 15,951 | 211; 179; 158 |
| | Now | 1,344; 1,284; 1,337 | 325; 346; 257 | 555; 618; 557 | 14,311; 13,984; 13,998 | 197; 173; 152 |

The dials include those of the start. **The simulator never showed the real stop,** before or after, so these runs show only that the burst is smaller. Contested rounds, which cause the long stops, were no rarer: 3 before and 5 now.

Where there are more voters than seats, a hub must still win a seat, which at 10,000 is one in five. So most hubs change there as before, but with 96 rounds of warning. One run of 3,000 peers at 500 events/s, across such a handover, stopped for 199 ms at most, with a p99 of 827.
Hubs that need no seat would cure that too, and would be a change to the vote.

## A lot that cannot be ground

The hope was that 1,024 seats would then bear as much as 2,048. They do not, because a smaller sample also varies more in how many seats an outage takes. These are exact sums for 10,000 members with 1,000 liars, for the stalest council:

| Seats | Seed | f | No quorum after losing 35% | After a second such loss |
|---|---|---|---|---|
| **2,048** | **The chain** | **352** | **4 × 10⁻⁸** | **0.01** |
| 1,600 | Seats' unique signatures, of which liars can withhold 11 bits | 252 | 6 × 10⁻⁸ | 0.005 |
| 1,504 | A perfect beacon | 229 | 4 × 10⁻⁸ | 0.003 |
| 1,408 | The chain | 271 | 3 × 10⁻⁴ | 0.3 |
| 1,024 | Seats' unique signatures | 180 | 3 × 10⁻⁴ | 0.1 |
| 1,024 | A perfect beacon | 170 | 8 × 10⁻⁵ | 0.06 |

At equal risk a beacon saves about a quarter of the seats, and the rest of a halving is added risk. Nor would 11 bits hold here: liars can have a round sealed empty, and so also choose which *honest* signatures count. To bound that, a draw must wait for named
seats, who may be dead. A threshold signature needs a key generation among each council, and a delay function an assumption about hardware. **None was built.** An owner who accepts the risk can set fewer seats at any time.
