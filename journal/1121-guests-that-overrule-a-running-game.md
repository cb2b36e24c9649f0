# 1121. Guests that overrule a running game

**The problem.** Since [1100](1100-splits-and-seats-with-no-game.md), seats with no game repeat the hash of most other members. Those members are outside the bound on liars,
so the rule is safe only while no liar can make a seat with a game pass for one without. A model that had not written the rule looked for ways, and found three. Each sealed a made-up state in a story.

| Way | Takes | Outcome |
|---|---|---|
| A seat reports a position at which no game takes a snapshot. After 600 rounds the rule of [269](269-a-seat-with-no-game.md) has every other seat ask for that position on its game's behalf, and a game that asks has no state | One lying seat of ten, and one guest | **Fixed.** What a seat has merely missed is kept apart from what its game has asked for, and only the latter lets it give way |
| The game's next snapshot is more events off than its last was, so the game seems closed a minute after the order has passed that distance | Most guests, and a game that does not snapshot at every Nth event | Open |
| The peer has started before its game, or has restarted under a game that has stored no snapshot yet, so nobody has asked this run for one | Most guests, for about 15 s | Open |

**Why two stay open.** To the seat, each is the same run as an honest one that must seal: `a_seat_whose_game_has_closed_gives_way_after_a_minute` and `where_no_seat_runs_a_game…`.
It would take the operator's word that a server runs no game. With that as a setting, and no guessing, all three ways would close, and a server without the setting would seal no snapshot, as before 1100. It was not built.

**Tests.** `one_lying_seat_and_a_guest…` and the two `known_issue_a_guest_overrules…` in [`stories/splits.rs`](../crates/core/tests/stories/splits.rs).
