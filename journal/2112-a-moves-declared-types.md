# A move got strings for its integer keys

**Found by** an independent model that tested the game layer. A plot was sold twice, as `7` and as `"7"`.

**The cause.** JSON's keys are strings, and only a dictionary's values were checked. A move that declared a tuple never fitted.

**The fix.** Each annotation becomes a reader that gives the declared type. One that no JSON fits is refused when the session opens.

**The test.** `test_a_move_gets_the_types_that_it_declares` in `bindings/python/tests/test_state.py`.
