# A frozenset minus a union of stored keys has hash order

**Found by** an independent model that tested the fix of [2601](2601-an-operator-that-did-not-change-its-set.md) on real peers. `list(COLOURS - (a.keys() | b.keys()))` differed between two players, as at commit 427adc4f.

**The cause.** The union is a real set, so the frozenset on the left makes the result and the package is never called.

**The fix.** There is none. The union was once no real set, which cured this but cannot serve for `isinstance` and `set.union(it)`. Both work at 427adc4f. Sort the result.

**The test.** `test_known_issue_a_frozenset_minus_a_union_of_keys_is_sorted`, which is expected to fail.

An independent model that tested these fixes found two more forms, which commit 427adc4f has too, and which have no test: `a_plain_dict.keys() & stored_set`, and `it.__class__(it)` of a set that was just stored.
