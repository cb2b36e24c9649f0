# A record could not change its hash after it had left its set

**Found by** an independent model that tested the Python package. Removing a unit from a set, moving it and adding it again failed the rule. It worked at commit 427adc4f.

**The cause.** A record that had once been a key had its hash checked for good.

**The fix.** A rule notes the keys that it removes, and those are not checked. Undoing runs backwards, so each has its old hash when it is put back.
Two faults of the same code were mended too. A record inside a tuple that was a key lost the rule's later changes. And the note for an existing key held the rule's own record, so it was lost if that record then changed.

**The tests.** `test_a_record_may_change_its_hash_only_while_it_is_in_no_set`, and the generated rules of `bindings/python/tests/plain.py`.
