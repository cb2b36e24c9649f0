# A set of records ended every session

**Found by** an independent model that tested the game layer. The moves were taken, and the next snapshot failed at every player.

**The cause.** Only the snapshot sorted the set, and the records had no order.

**The fix.** Any two values are ordered by their contents. A record's own `<` still comes first, so that old snapshots keep their bytes. A record that is a key must equal its copy and keep its hash.

**The test.** `test_any_dataclass_keeps_its_fields_in_a_set` in `bindings/python/tests/test_state.py`.
