# 1100. Splits, and seats with no game

**The problem.** A game was told of a desync only by a sealed hash, and only seats' reports could seal one. Two faults followed, both found by a model that wrote a game from the documents.
Two games against two diverged, and nobody was told. And where the only voter was a server with no game, three players had equal snapshots, none was sealed, and a newcomer past retention had none to start from.
The same cause left one against one, three different games, and two against one among four seats untold.

**The rule.** There is a jury: the seats, or the other members if no seat runs a game. A game that is not ahead of every rival in the jury's reports is told. A seat with no state of its own gives way to the jury's majority.
[The guide](../docs/events.md#desyncs) has the details, and [`comparison.rs`](../crates/core/src/sync/comparison.rs) the code.

The rule for when a seat has no game has since been narrowed, in [1121](1121-guests-that-overrule-a-running-game.md).

## Options

Only the kept ones were built. The others were rejected by argument.

| Question | Option | |
|---|---|---|
| Who counts the other members? | The ledger | It would outlast restarts for free. But it is hashed into the chain, so it needs a versioned rule and a new log format, and 80 bytes for each follower in every checkpoint |
| | A newcomer, by a survey | That is the second kind of trust which [103](103-sealed-snapshots.md) removed, and it finds no desync |
| | **Each peer, from the order; seats repeat the result** | Kept. The ledger already dropped such reports, so its rules, the wire and the log are unchanged. A restart loses the count, so members repeat their reports after any other traffic, at most every 128 rounds |
| A majority of whom? | Those that report | One liar wins at a position where no honest game takes a snapshot |
| | The same, with the silent dropped after a minute, as seats are ([269](269-a-seat-with-no-game.md)) | The same liar wins after a minute, in any world that has yet to take its first snapshot |
| | **All, less those that say that they wait** | Kept. The price is below |
| When has a seat no game? | When it has not matched a report for a minute | One guest could then overrule a host whose game is running, with a made-up position |
| | When nobody reads its stream | A logger or `tail` would pass for a game |
| | **When it has neither stored nor asked for a snapshot, or the order is a minute past its next one** | Kept. No report of another member can bring either about |
| What ends a tie? | A lot, or the lowest hash | One world again at once, but half of the time the faulty one. A liar can also grind its hash |
| | The side that withdraws first loses | This is what reusing the rule of [255](255-a-wrong-game-defined-the-hash.md) would have done. A liar never withdraws, so it always wins |
| | **Nothing: the games wait, until a side leaves or is mended** | Kept. It is what a world does when it cannot know |
| How is a game told? | A new kind of item | Clients skip what they do not know, so every existing game would go on drifting |
| | **As a desync, with nothing to load yet** | Kept. Every binding and example already stops, and asks again each second |

**Wrong guesses.** The first form asked only for most of the members without a seat. In a young world in which everyone votes, one lying follower is all of those, and the seats' games have yet to store anything.
So there the reports must also be as many as the seats. A plain timer for a split was dropped before it was built: games that snapshot often move their reports on every 66 rounds, so no one position stays disputed for long.
A count that rises in disputed rounds and falls in the others does not mind that.

## What is left

- Members with no game that are not voters count against, so half of them keep anything from being sealed. A seat cannot tell them from honest games that liars are trying to get ahead of:
  `known_issue_no_snapshot_is_sealed_if_no_seat_and_only_half…` and `half_of_the_members_without_a_seat_seal_nothing…` are the same run, with opposite demands.
- Where no seat runs a game, most of the other members can seal what they like. Nobody else can compute the state. The same holds at a named voter whose game has neither stored nor asked for a snapshot yet.
- A game that is over 10 s behind can leave two others tied for that long. The right one is then told too, and gets its own snapshot back.

**Tests.** [`stories/splits.rs`](../crates/core/tests/stories/splits.rs), `two_games_that_differ_are_both_told…` in [`games/snapshots.rs`](../crates/murmuration/tests/games/snapshots.rs), and [`test_snapshots.py`](../bindings/python/tests/test_snapshots.py).

**Cost.** Every peer looks through each sealed parcel for a report. Where seats run games, no other member sends one. Otherwise those send about eight a round between them, until a hash is sealed.
