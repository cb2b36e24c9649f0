# The screen changed the state through a cached property

**Found by** an independent model that followed up suspected faults. A player whose screen showed a price had 10 coins where another had 20.

**The cause.** `cached_property` writes straight into `__dict__`.

**The fix.** That dictionary now sees the write, and drops it outside a rule. Refusing the class would have broken games whose rules alone read it. C# had the same hole in any plain field, so its session undoes such a write and throws.

**The test.** `test_what_the_screen_reads_of_a_cached_property_is_not_stored` in `bindings/python/tests/test_state.py`, and `NeitherTheScreenNorAHandlerHarmsASession` in `bindings/csharp/tests/States.cs`.

**A cure that was undone.** A constant record brought what the screen, or an earlier rule, had cached into the state. Dropping the cached values of every record that was not yet stored cured that. An independent model that tested it found that copies and the default migration then lost what rules had put there.

**The second cure.** A record's `cached_property` now sees each read. A rule that stores or copies a record takes the cached values that it has read itself, with those that they were computed from, just as a new program would have them. It also takes a value that was changed after it was computed, such as a bag that is filled at import. Only a value's first 1,000 parts are compared.
Emptying every constant's cache before each rule would be simpler, but would compute a large table again for each move. The tests are `test_a_constant_is_stored_alike_whatever_its_program_has_read` and `test_a_copy_of_a_record_keeps…`.
