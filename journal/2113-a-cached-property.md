# The screen changed the state through a cached property

**Found by** an independent model that followed up suspected faults. A player whose screen showed a price had 10 coins where another had 20.

**The cause.** `cached_property` writes straight into `__dict__`.

**The fix.** That dictionary now sees the write, and drops it outside a rule. Refusing the class would have broken games whose rules alone read it. C# had the same hole in any plain field, so its session undoes such a write and throws.

**The test.** `test_what_the_screen_reads_of_a_cached_property_is_not_stored` in `bindings/python/tests/test_state.py`, and `NeitherTheScreenNorAHandlerHarmsASession` in `bindings/csharp/tests/States.cs`.

**Still open, after a cure that was undone.** A constant record brings what the screen has cached into the state. Dropping the cached values of every record that was not yet stored cured that. An independent model that tested it found that copies and the default migration then lost what rules had put there. The tests are `test_known_issue_a_constant_brings_nothing…` and `test_a_copy_of_a_record_keeps…`.
