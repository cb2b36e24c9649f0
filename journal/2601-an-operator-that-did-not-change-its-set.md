# `|=` and `+=` left the caller's set or list unchanged

**Found by** an independent model that tested the Python package, for `x |= self.d.keys() - s`. The model that fixed it found `x += self.list`, `x |= self.set` and `self.s -= original` by comparing with plain Python and with commit 427adc4f.

**The cause.** The right side was no built-in set or list, so Python fell back to its reflected operator, which made a new object.

**The fix.** Operators on keys give a real set that iterates in order. A stored set cannot be one, since `frozenset(a) - self.s` would then have hash order. So the reflected operators look at their caller's instruction, and change the left side if that is an assignment. The instructions are learnt at import, and the tests pass in Python 3.10, 3.11 and 3.14. The variable still gets a sorted view, and a constant is put back when the rule ends.

**Still open.** A container that the rule reads back is a view, so `is` and `heapq` differ from 427adc4f within the storing rule. A list that an earlier rule had stored failed both there too. The view names the built-in class as its `__class__`, which satisfies `isinstance` but not code in C. Leaving it plain, as [Node.js does](2600-a-new-object-stays-plain.md), would let a set inside it be read in hash order, which gives two states ([2106](2106-a-set-that-the-rule-has-just-stored.md)). A plain list would also hide a constant that is appended and then changed, and a subclass of `list` cannot share its items with the rule's variable. The expected failure is `test_known_issue_a_container_that_is_read_back_is_a_plain_one`.

**The tests.** `test_generated_rules_do_the_same_to_plain_objects_and_to_every_copy`, `test_an_operator_on_a_stored_dictionarys_keys…` and `test_a_rules_own_list_or_set_changes_in_place…` in `bindings/python/tests/test_state.py`.
