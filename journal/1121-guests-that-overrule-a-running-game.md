# 1121. Guests that overrule a running game

**The problem.** Since [1100](1100-splits-and-seats-with-no-game.md), seats with no game repeat the hash of most other members. Those members are outside the bound on liars,
so the rule is safe only while no liar can make a game pass for none. A model that had not written the rule looked for ways. The first three sealed a made-up state in a story, and the others were found by reading.

| Way | Took | Cure |
|---|---|---|
| A seat reports a position at which no game takes a snapshot. After 600 rounds the rule of [269](269-a-seat-with-no-game.md) had every other seat ask for that position on its game's behalf, and a game that asks has no state | One lying seat of ten, and one guest | What a seat has merely missed is kept apart from what its game has asked for |
| The game's next snapshot is more events off than its last was, so the game seemed closed a minute after the order had passed that distance | One guest of a lone host | No game counts as closed. That rule is deleted |
| The peer restarts under a game that has stored no snapshot yet, and forgot that it had been asked for one | The same | The log has a note of the last request |
| Honest guests seemed closed in the same way, and were left out of the count | One guest among many, at a server with no game | The same deletion |
| The peer starts before its game, and repeats a guest's hash. The game then loaded that state, or was told that its own was wrong | One guest of a lone host | The log notes how far the seat has repeated. A game that starts there replays instead, is not held against those hashes, and has its next one sealed |

## Options

| Option | |
|---|---|
| A setting that says that a voter runs no game, and no guessing | It closes every way. But a world on a plain server would again seal no snapshot until somebody had read about it. Not built |
| A subscription shows a game | A logger would keep a server from sealing anything. Not built |
| **Only a folder that has never shown a game gives way, or one whose game says that it waits** | Kept |

**The price.** A voter whose game has closed for good, or that was once asked for a snapshot by hand, seals no more of the guests' snapshots until its operator [tells it to wait](../docs/events.md#voters-that-run-no-game).
Guests whose games are closed count against a hash while their peers run.

**What is left.** Until a voter's game first asks for a snapshot, most guests decide, and a guest that loads their state meanwhile is told of a desync only at the voter's next snapshot.

**Tests.** In [`stories/splits.rs`](../crates/core/tests/stories/splits.rs), from `one_lying_seat_and_a_guest…` on. They replace `a_seat_whose_game_has_closed_gives_way_after_a_minute`, which demanded the second way.
