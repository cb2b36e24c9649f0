# Random numbers for rules

## The problem

The only dice were showdowns. In a trial of a studio's game at 01a52e50, a chest took 9.6 s with the advised deadlines, and four of nine rolls failed with steps of a second.
The aim was a number that the mover can neither foresee nor choose, within two deliveries, with default settings, and with no change to the vote.

## The options

Only the chosen one was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| A hash of the stream | Whoever publishes last in a round tries payloads until it likes the hash |
| The round's certificate | It is a sum of BLS signatures, but whoever adds them chooses the signers, and peers may hold different certificates of one round |
| One dealer's signature or VRF | It foresees everything, and its silence forces another draw |
| Several dealers, all needed | The last to sign sees the result and can withhold it, and every crash stalls all loot. Five dealers at 5% churn a minute stall it every four minutes |
| Hash chains | Checked in microseconds, but all dealers are needed, and a recovery exposes links |
| A threshold beacon, such as four of seven | The best bounds: 0.27% for either foresight or a veto at 10% cheaters. It needs a joint key, and so encrypted dealings and complaints at each change of dealers, in each topic, before the first draw |
| **All but one of five, with no joint key** | Chosen |

A dealer's share is a plain BLS signature of the draw. The value is the product over all pairs of dealers of e(H, G) to the power xᵢxⱼ, and either member's share gives a pair's factor, as in Joux's three-party key agreement.
So any one dealer may be silent and the value is the same, and two honest dealers keep it secret. A dealer stores nothing, and a newcomer deals one delivery after it applies. All curve arithmetic is `blst`'s. The construction has had no outside review.
Two dealers cannot have both properties, so there both are needed and either has a veto. Leaving the mover's own share out would take that veto from the mover, but would let its opponent foresee the result.

## What one draw covers

If dealers signed "all wishes that I have seen", they would sign different things, and the choice among those is a bias. If a draw closed at a time, an idle world would add 1.6 s. So a draw is named by the round of the event that opens it: a dealer that has seen one event of a round knows that all of it is final.
Wishes of timers are gathered at the end of each period. The statement names the history and the round, so that neither a recovery nor a rescue makes an old signature fit a new wish.

## Who deals

- **First come, first seated** fails, since a cheater can get ahead within a round and never leaves. So a lot ranks the members, and about 24 apply.
- **The stream does not say who is a client,** and clients' keys are free with a public link. A flag on events would not be proved to readers of one topic. So gateways refuse one reserved prefix.
- **Named voters** are the only dealers. The stream does not show a change of that list either, so a new voter publishes the owner's signed one. A cheater can publish a list that the owner signed and the world never sealed, and it then holds until the next.
- **The last draw's value as the lot** lets one dealer open chests until it sees a lot that it likes. So the lot has a draw of its own.
- **A lot that only the five dealers sign** makes a panel of five cheaters last for ever, since they choose their keys to fix the next lot. So all 12 on the list sign it. The price is that k cheaters on the list choose among 2ᵏ lots.
- **The first build held an election whenever a dealer was silent.** It passed its tests. But one seated cheater could then have lots drawn every few seconds until one suited it. Now the next on the list takes the seat, which is also quicker.

A Monte Carlo model ran 150,000 terms of five minutes (2,000 in its last cell). Honest members leave at 5% a minute and cheaters never do. Greedy cheaters take the lot that gives them four seats, or else the most places.

| Cheaters | Four seats, fair lots | Four seats, greedy | Two seats, fair lots | Two seats, greedy |
|---|---|---|---|---|
| 1% | none | none | 0.1% | 0.2% |
| 5% | 0.005% | 0.012% | 2.8% | 6.0% |
| 10% | 0.077% | 0.56% | 10% | 33% |
| 20% | 0.97% | 33% | 31% | 91% |

Two seats buy one second try for the wishes then open, and cost both seats for the term. A world that expects a fifth of its members to collude should name its voters. A real threshold beacon would be the next step for such worlds.

## Measured

These are real daemons with default settings, in `bench/chests.py`: an optimised development build, on loopback with no added delay, and all on seven shared cores of a very busy machine. Each ran once. Times are in milliseconds, from the scheduled call.

| Members | Chests a second | A move: p50, p99 | A chest: p50, p99 | Dealers' events a second |
|---|---|---|---|---|
| 1 | 20 | 71, 124 | 173, 223 | 8 |
| 2 | 20 | 22, 58 | 49, 117 | 40 |
| 3 | 20 | 29, 73 | 66, 138 | 59 |
| 3 | 300 | 35, 95 | 77, 156 | 122 |
| 7 | 20 | 61, 151 | 157, 260 | 92 |
| 16 | 20 | 143, 322 | 261, 585 | 52 |
| 5, of which one is killed | 20 | 128, 608 | 245, 1,036 | 54 |

A chest took 1.8 to 2.6 times as long as a move at the median. A share is published just after a round has ended, so it waits for a whole one, where a move waits for half.
An earlier run of the last row, on the first build and a quieter machine, gave 77 and 173 ms for a move, and 183 and 330 for a chest.
The first chest of each run took 1.8 to 3.2 s. Of that, 1.5 s is the election's window, and the rest is an idle world's delay in firing its timer.
A world with rounds of 100 ms has at most about ten draws a second, and so 50 events of dealers, however many chests it opens. No world of over 80 games has been run with draws, even simulated.

The property test passed 84 seeds. It fails if a wish may join an earlier round's draw. With shares left unchecked and the history left out of the statement, it and the test of recoveries both fail.

## Deposits

A showdown can ask for the rule `committed`, which runs at each commitment after `joined`, within the bidder's allowance. A refusal is final for that account, or else a session would send the bid again after each restart. It is told as a move, so that every language has it with no new type of news.
Showdowns stay, since they trust no dealer and 01a52e50 documents them.

## Not done

- A bid is still revealed only by its own peer. Encrypting it to a future draw would let the dealers reveal it.
- Each topic has its own dealers and draws. With over 16 topics, the draws' total work is not bounded, just as the rules' is not.
- A game's first draw waits for an election. A flag in the manifest could hold that at the start, but would hold one in each of up to 1,024 topics.
