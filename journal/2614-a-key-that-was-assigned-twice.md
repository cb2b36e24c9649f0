# Undoing missed a Python record that was a key

**Found by** an independent model that tested the fix of [2602](2602-a-record-that-left-its-set.md) on real peers. A predicted move added a record as a key, assigned to that key again, and changed a field that the hash ignores. The session ended.

**The cause.** The second note held a copy of the key, which was then unequal to the dictionary's own.

**The fix.** The note holds the dictionary's own key, which is found by identity.

**The test.** `test_a_key_that_is_assigned_again_and_then_changed_is_undone`.
