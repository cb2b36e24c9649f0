# `object.__setattr__` under another name was not undone

**Found by** an independent model that tested the fix of [2102](2102-a-setter-that-was-not-undone.md) on real peers. With `_set = object.__setattr__` in the game's module, a refused move kept its change.

**The cause.** The search for such calls knew only the method's own name.

**The fix.** It also knows each name that the game's modules and classes give the method.

**The test.** `test_object_setattr_is_undone_under_another_name`.
