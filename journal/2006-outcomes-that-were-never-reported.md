# Outcomes that were never reported

**Who found it.** An independent model that tested the game layer.

**How it showed.** A game that was killed part of the way through its news heard of 5 moves of 20, in that run and the next.

**The cause.** The outbox noted a move as settled before the game had been given the news.

**The fix.** The outbox stores the outcome, and drops it only when the game next asks for news or closes. A package with a queue of its own says what it has heard. Holding the world's memory back instead would have failed across sessions, and stalled a game that never reads. An outcome can now come twice.

**Tests.** `an_outcome_comes_again_unless_the_game_has_come_back_from_it`.
