# A Python copy by class was no copy

**Found by** an independent model that tested the packages' fixes on real peers. `type(a_list)(a_list)` of a stored list shared its items, so a `pop` emptied the state's list. Adding to `a_set.__class__(a_set)` failed the rule, and its earlier changes stayed.

**The cause.** The classes of a stored list and set wrapped their argument. The set's note for the undo then named no dictionary.

**The fix.** Calling either class gives a loose list or set, as a stored dictionary's does. The package makes its own with `of`.

**The test.** `test_a_copy_by_the_class_of_a_stored_container_is_a_copy` in `bindings/python/tests/test_state.py`.
