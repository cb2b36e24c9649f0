# 2522. Guests keep their say after a game starts at a declared seat

**Found by** an independent model that tightened the tests of [2400](2400-one-guest-seals-a-made-up-state.md), in the simulator only.

**How it shows.** Both voters were declared to run no game. A game then started at one and asked for a snapshot, but stored none. Three lying guests of four had their state sealed.

**Cause.** The declaration leaves a report in the ledger that the seat has no state, and only a stored snapshot replaced that. A seat that was started again without its declaration left the same report.

**Fix.** A seat that is no longer declared takes its report back at once. With no snapshot to report, it names a position that no order reaches, which every ledger version counts for no hash.

**Tests.** `guests_lose_their_say…` and `so_they_do_when_a_seat_is_started_again…` in [`splits.rs`](../crates/core/tests/stories/splits.rs).
The second passed without the fix as it was first written: its seats had already repeated a hash that was sealed, and so no longer said that they waited.

**Attacks.** An independent model that tested this on real daemons found that the withdrawn report counted as a third game, so that two games of four seats sealed nothing for a minute. Ledger version 2 no longer counts it (`a_seat_that_has_withdrawn…`). Version 1 still does (`known_issue_in_version_1_it_is_waited_for`).

**Two more ways**, which an independent model that tested the packages found on real daemons. In both, one guest's made-up state was sealed and given to a newcomer.
A game that started from its seat's own snapshot left the declaration standing, since the core heard only of calls that the disk could not answer. It now hears of all. And no call ever ended `--no-game`. Now the game's first one does, until the next start.
So an operator who asks such a seat for a snapshot with the write token takes the guests' say away, and should use the read-only token.
The tests are `a_guest_loses_its_say_when_a_game_starts_from_a_declared_seats_own_snapshot` and the next, in [`games/snapshots.rs`](../crates/murmuration/tests/games/snapshots.rs).
