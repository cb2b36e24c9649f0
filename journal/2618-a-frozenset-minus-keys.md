# A frozenset minus a union of stored keys has hash order

**Found by** an independent model that tested the fix of [2601](2601-an-operator-that-did-not-change-its-set.md) on real peers. `list(COLOURS - (a.keys() | b.keys()))` differed between two players, as at commit 427adc4f.

**The cause.** The union is a real set, so the frozenset on the left makes the result and the package is never called.

**The fix.** There is none. The union was once no real set, which cured this but cannot serve for `isinstance` and `set.union(it)`. Both work at 427adc4f. Sort the result.

**The test.** `test_known_issue_a_frozenset_minus_a_union_of_keys_is_sorted`, which is expected to fail.

An independent model that tested these fixes found two more forms, which commit 427adc4f has too, and only one of which calls the package.

| Form | Today | Test |
|---|---|---|
| `it.__class__(it)` of a set that was just stored | Fixed: the view names the sorted subclass of `set` as its class | `test_a_copy_by_the_class_of_a_set_that_was_just_stored_is_sorted` |
| `a_plain_dict.keys() & stored_set` | Open: the keys take any iterable, and make a built-in set | `test_known_issue_a_plain_dictionarys_keys_and_a_stored_set_are_sorted` |

**A cure that failed.** Both open forms give a built-in set, so one rule for the class would have to sort those. A trial replaced the iterator of `set` and `frozenset` through `ctypes`.
A `for` loop was then sorted, but `dict.fromkeys` and `pop` were not. `list(it)` was sorted in Python 3.10 to 3.12 and not in 3.13, which would split players even for sets of integers.
Refusing the operator is no cure either, since `sorted(a.keys() & stored)` is right and works at 427adc4f.
