# 2400. One guest had a made-up state sealed

**How it showed.** [1121](1121-guests-that-overrule-a-running-game.md) left it open, and an independent model that followed up suspected faults showed it on real daemons. A lone host's game had neither stored nor asked for a snapshot. Its one guest stored a made-up state, and a newcomer was given that.

**Cause.** A seat took the lack of any sign of a game for the lack of a game, and repeated the guests' hash. So did a seat whose game waited for a snapshot.

**Fix.** Only a seat that is declared to run no game repeats it. `--no-game` declares that, and so does the documented call for position 2⁶⁴ − 1.

| What an undeclared seat with no sign of a game reports | Verdict |
|---|---|
| Nothing | Guests would no longer compare their games, so a drift would go unnoticed. Not built |
| That it waits, as before | Beside one declared server, a guest would still overrule a host whose game starts late. Not built |
| **A hash at a position that no order reaches** | Built. It can never be sealed, and guests still compare |

**Tests.** `guests_seal_nothing_unless…` and `one_voter_that_runs_no_game…` in [`splits.rs`](../crates/core/tests/stories/splits.rs). The stories of voters with no game now declare that, and assert what they did.

**Cost.** A world whose voters run no game seals nothing until they are declared. A lying guest can still have an honest one told of a split, until a game shows itself at a seat.

**Attacks.** An independent model that tested these fixes on real daemons found that the ledger took that report for a game, so that two games among four seats sealed nothing. Version 2 leaves it out, and in version 1 only a council of up to three gives it. The test is `seats_that_have_shown_no_game…`.
