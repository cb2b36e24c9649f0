# 120. A clock, a list of players and dice for games

**The problem.** Two small games were written from the documents alone, and neither could ship. An auction could not close, since nothing happens in an idle stream.
A game could not tell who was there. A bid in the clear could be beaten by whoever saw it, and a hash of the stream is no die, since the last publisher of a round can try many.

The rule for all three was that whatever follows from the delivered stream stays out of the core. Only the chosen options were built; the others were rejected on paper.

## Time

| Option | |
|---|---|
| Somebody publishes a tick each second | It needs a leader, or a tick from everyone. An idle world is never idle, and a liar can tick early |
| The median of the seats' wall clocks, sealed in each round | It adds bytes to every vote, and wall clocks are wrong by hours |
| Timers in the ledger | They are state that any member could fill, for something that each reader can work out |
| **The length of the rounds so far, with wake-ups placed by each reader** | Kept. A sealed round, even an empty one, proves that nothing earlier will come |

[Entry 123](123-quitting-among-friends.md) later left out the rounds that a leaver skips.

The price is that world time stands still while the world does, and that a wake-up takes no position, so a game must keep its pending times in its own state.

Measured on three real peers in one process, on loopback with 100 ms rounds, on a busy machine. One reader asked through the Python package for 300 wake-ups, 97 ms apart.
Each figure is the wall clock at the wake-up less its world time, above the least such difference in the busy run.

| | Least | Median | Most |
|---|---|---|---|
| 20 events a second | 0 ms | 52 ms | 109 ms |
| Nobody publishes | 32 ms | 865 ms | 1,688 ms |

An idle world seals 16 rounds at a time. A game that wants a sharp deadline can publish anything shortly before it.

## Who is here

Joins and leaves could have been items with no position, like late gaps. Then a snapshot at a position could not say which of them it includes, and a reader that resumes
would see some twice. So they take positions, and a world opts in when it is made. This is the one part that is in the core: a reader that starts from a checkpoint has not seen the earlier changes.

## Dice and sealed bids

| Option | |
|---|---|
| The council's signature as a beacon | Our proofs are sums of any quorum, so a collector can choose among many. A threshold key would need a key generation for each council |
| A verifiable delay function | It costs every peer seconds of processor time, and does nothing for bids |
| **Commit and reveal, in ordinary events** | Kept. It serves both, and the protocol knows nothing of it |

A commitment carries its value encrypted, under a key that follows from the peer's secret. So a peer that restarts can reveal with nothing saved, which a plain hash of the value would not allow.
A player can still refuse to reveal. [The guide](../docs/rules.md#dice-and-sealed-bids) says what a game should do about that.
