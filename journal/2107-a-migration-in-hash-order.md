# A migration read sets in hash order

**Found by** an independent model that tested the game layer. Three players had three states straight after a patch.

**The cause.** `migrate` got a deep copy, whose sets were built-in ones. In Node.js its keys were not sorted.

**The fix.** Within a rule, a copy of a stored set is a sorted subclass of `set`. The new state is borrowed while it is filled. Python 3.14 printed that subclass in hash order, so it has a `__repr__` of its own.

**A fault of the fix.** A model that tested it found that a built-in set or a dictionary's keys, beside such a subclass, decide an operator's result, which then has hash order. Operators now give a view that is no `set`, and so do a stored dictionary's keys.

In Node.js, borrowing the whole old state ran a migration of 58 MB out of memory. It now gets a plain copy with sorted keys.

**The test.** The property test in `bindings/python/tests/test_state.py`, and "a migration reads sorted keys…" in `bindings/node/test/state.test.ts`.
