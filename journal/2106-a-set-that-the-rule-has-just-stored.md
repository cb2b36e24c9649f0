# A set that the same rule had stored had hash order

**Found by** an independent model that tested the packages in browsers and libraries. Three players had three orders of turns after one move.

**The cause.** A built-in set became a sorted one only when the rule ended.

**The fix.** The state holds a view of each new set, list and dictionary until then, which shares the original's contents. Converting only the sets that a value has when it is stored would miss `d.setdefault(a, {}).setdefault(b, set())`. The price is that `heapq` no longer takes a list that the same rule has stored, and that a container which is read back is not the original for `is`.

**What an independent model that tested the fix found.** Two threads could borrow one constant at once, its inner lists were not always put back, and it brought the screen's cached properties into the state. A record that a rule put in two sets kept a later change in only one. The lock that all rules share also hung a forked process. Each is mended and tested.

**The test.** `test_a_value_that_the_same_rule_has_stored_acts_as_a_stored_one` in `bindings/python/tests/test_state.py`.
