# Python's queue lost outcomes

**Found by** an independent model that tested the game layer. A game got `settled` for 5 of 20 moves after a quit, and for none after a long absence.

**The cause.** The outbox forgot an outcome once it was in Python's queue, and that dropped its oldest news.

**The fix.** The session tells the outbox which outcomes the game has had, and the queue drops no other. A game that reads neither news nor results therefore keeps all its outcomes. In Node.js, a listener that closes the session leaves that update's outcomes for the next one.

An independent model that tested the fix found that a signal's handler could run while `update` took its news from the queue one by one, which lost them. It now takes all in one assignment. A handler that raises just as `update` returns still loses that batch, as it would any function's result.

**The test.** `test_an_outcome_waits_until_the_game_has_had_it` in `bindings/python/tests/test_session.py`, and "the outcomes that a listener quits before…" in `bindings/node/test/session.test.ts`.
