# 8103. A migration found an object in place of its array

**Found by** two independent models that tested games. A loop up to `old.offers.length` copied nothing once `offers` was listed as a table, and Rust refused a correct `Patch`.

**Cause.** The host reshaped the state for the new tables before the migration.

**Fix.** From ABI 2 it reshapes afterwards, and `super.migrate` still gives an array's items their indices. A stored native game's objects become tables first, since one may be too large to read at once. ABI 1 replays as it ran, so its trial refuses a new version that would reshape an array.

**Cost.** A written migration now pays for reading a plain object that becomes a table.

**Tests.** `a_migration_gets_an_array_as_it_was_stored` and `under_abi_1_a_deleted_field_or_a_reshaped_array_needs_the_owners_consent`.
