# A signal's exception refused a move at one player

**Found by** an independent model that followed up suspected faults. A player whose handler raised `TimeoutError` had 199 coins where the host had 200.

**The cause.** Python runs a handler inside whatever the main thread is doing, and any exception counted as the rule's.

**The fix.** Handlers wait until the update is over. Running a failed rule again would not help a rule that catches the exception, or a signal that comes while a rule is undone. Blocking the signals does not work, since another thread then takes them.

**The test.** `test_what_a_signals_handler_raises_reaches_the_program_and_not_the_rule` in `bindings/python/tests/test_state.py`.
