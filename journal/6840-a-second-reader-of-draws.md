# A second reader of draws, and a game from the manual

A model that wrote none of [6400](6400-changing-the-named-voters.md), [6401](6401-seeing-a-world.md) or [6500](6500-random-numbers.md) wrote a game by the manual, ran it on real programs, and read the code of draws.

## The game

Its rules, in JavaScript, had chests, a sealed bid with a deposit and a draw in `start`. Three peers inside Node.js programs served the API, and a daemon was the fourth. All ran once, on loopback and four cores of a very busy machine.

- A bidder was killed between its commitment and its key, then the only voter, and a newcomer came late. The vote went from the host to the three others, and then the old host and a new voter were killed.
- Each of 465 chests was paid for once and opened once, with the same number at every peer, in 164 ms at the median. None was drawn again. The slowest took 8.2 s. The coins added up.
- `game replay` printed the same bytes at all four. `game diff`, `members` and the status page in Chromium showed what they should.
- In a second world, a lone peer's session was reopened 24 times, 18 of them after a cursor, and its program was killed three times. A reader of `/v1/news` got 1,407 pieces in order, with no gap and no repeat.

The three short pages did not say how to start a peer in Node.js. The manual did not say where a host's world file is, or that a replay's cursors differ from a session's. The page said that a peer with 98 moves had published nothing, since it counts only calls to the API. These are mended.

## What held, by reading

| Worry | Why it holds |
|---|---|
| A key made from other dealers' keys | Its proof of possession covers the key and the member, under a suite of its own |
| Points outside the subgroup, or at infinity | A key is checked once with its proof, and each share before it is used. A sum of keys at infinity adds no factor |
| Two encodings of a share, which one or two dealers' value hashes | `blst` takes only the compressed form with a reduced coordinate |
| False shares whose sum is true | The weights hash all keys and shares |
| A dealer's choice of value | Each pair has one factor, whichever of the two has signed |
| A share that fits another draw | The statement has the world, the topic, the history, the round or time, and the serial number |

This is a reading and no proof.

## What did not

**One cheating member could take every seat.** Only the gateway refused a client's payload with the reserved prefix. A modified gateway could wait for the lot, try free keys until twelve ranked first, and carry their applications. It would then foresee every draw, in any world that names no voters and needs no certificates.
The ledger now voids such an event, from version 3. In a world with no certificates a cheater can still join with many members, as it can to take over the vote.

**Silence bought too many lots.** The lot hashed the shares of the whole list, so k cheaters on it chose among 2ᵏ. Now each three of the list give the value that any two of them make, or else the shares that they have. A cheater has a choice only beside another cheater or a member that has left.

A second Monte Carlo model, with the first one's terms, ran 150,000 terms in each cell (20,000 in the last column of the first and third rows). Each figure is the worse of two strategies, which aim at four seats or also at two. Cheaters who can foresee a lot get 3,000 tries, one for each round of a term.

| Lot | Four seats at 10% | Two seats at 10% | Four and two seats at 20% |
|---|---|---|---|
| All shares, as before | 0.52% | 42% | 33% and 99.6% |
| **Groups of three** | 0.13% | 15% | 4.7% and 61% |
| Groups of four | 0.13% | 16% | 6.3% and 72% |
| A fair lot, which no design here gives | 0.08% | 10% | 1% and 30% |

The first row agrees with the first model on four seats. That model's 33% and 91% for two seats were too low, since its cheaters did not aim at those.
The price is that two cheaters in every group foresee a lot, where all twelve had to be. The model includes that: it was 0.01% of lots at 10%, and 1.2% at 20%. Cheaters who can also choose when a quiet game draws have more tries than it gives them.
To leave a failed group out of the lot was rejected, since silence could then remove every honest secret. Only a threshold beacon would get below the last row.

**Any member could bring in a list of voters that the owner had signed and the world had not sealed.** Now only a voter on that list can. Lists were also ordered without their history, so one that a recovery had given up outranked the owner's next ones. They are now ordered by history first.

**A lock outlived its session.** A file's lock lasts while any copy of its descriptor is open, and a program that another thread is starting has copies until it runs. So a game that starts programs could be refused its own outbox or data directory, which fits a test's one failure in 41 runs. Both are now unlocked before they are closed, and only by the process that locked them. That failure itself was not reproduced: the new test holds a copy of the descriptor.

## Left as it is

- A game's first lot can be fixed by trying moves, and a list of under 12 takes whoever comes first. A second election straight after would close the first, but would double the wait for the first chest. The manual states both.
- A draw costs every member several pairings, and 1,024 topics may begin 2,560 draws a second. That was computed, and not run.
- A returning player still waits for the fence ([5600](5600-leaping-to-a-snapshot.md)).
