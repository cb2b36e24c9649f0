# A state grew too deep to save

**Found by** a model that read the game layer for common causes. A chain that grew by one record a move could not be saved after 330 moves.

**The cause.** Depth was counted from the stored value, and not from the root.

**The fix.** Each container knows its depth, and a rule fails past 200 levels in Python or 1,000 in Node.js. Python saves, loads and migrates with spare stack.

**The test.** The tests of "a state that grows deeper" in `bindings/python/tests/test_state.py` and `bindings/node/test/state.test.ts`.
