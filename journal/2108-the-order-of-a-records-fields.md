# A snapshot reordered a record's fields

**Found by** an independent model that tested the game layer. A loop over `vars(record)` paid a tax in wood at one player and in gold at another.

**The cause.** A snapshot sorts the fields, and a running record kept their first order.

**The fix.** A stored record's `__dict__` is sorted, so snapshots keep their bytes. It also notes changes, so a write through `vars()` is undone.

**The test.** The property test in `bindings/python/tests/test_state.py`.
