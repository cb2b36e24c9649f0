# 8108. A kept field hid a patch's getter

**Found by** an independent model that wrote games. After `total` became `get total()`, rules still read the stored 5.

**Cause.** A patch keeps every field, and an entry comes before the prototype.

**Fix.** The manifest lists the class's methods, and the trial refuses a stored field with the name of a new one.

**Test.** `a_kept_field_may_not_hide_a_method_or_a_getter`.
