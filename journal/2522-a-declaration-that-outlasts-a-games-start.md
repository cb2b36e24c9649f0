# 2522. Guests keep their say after a game starts at a declared seat

**Found by** an independent model that tightened the tests of [2400](2400-one-guest-seals-a-made-up-state.md), in the simulator only.

**How it shows.** Both voters were declared to run no game. A game then started at one and asked for a snapshot, but stored none. Three lying guests of four had their state sealed.

**The likely cause,** from reading: the declaration leaves a report in the ledger, and nothing withdraws that until the game stores a snapshot.

**Still open.** No cure has been tried.

**Test.** `known_issue_guests_keep_their_say…` in [`splits.rs`](../crates/core/tests/stories/splits.rs).
