# A record with slots lost its fields

**Found by** an independent model that tested the game layer. A deposit was taken and had no coins.

**The cause.** Only `vars(record)` was copied and saved.

**The fix.** A record's class drops its slots' descriptors, so those fields go to `__dict__`.

**The test.** `test_any_dataclass_keeps_its_fields_in_a_set` in `bindings/python/tests/test_state.py`.
