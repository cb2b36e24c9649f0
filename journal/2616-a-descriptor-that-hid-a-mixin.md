# A watched field hid a mixin's attribute

**Found by** an independent model that tested the fix of [2102](2102-a-setter-that-was-not-undone.md) on real peers. Once any `Unit` had had a field `speed`, a `Dragon(Unit, Flying)` lost `Flying.speed`, in that program only.

**The cause.** The field's descriptor on `Unit` knew only the defaults of `Unit`'s own bases.

**The fix.** It goes on along the bases of the record's class.

**The test.** `test_a_watched_field_hides_nothing_of_a_subclasss_mixin`.
