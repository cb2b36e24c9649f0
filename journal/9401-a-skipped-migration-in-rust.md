# 9401. A changed migration was still skipped in Rust, and after ABI 1

**Found by** the model that wrote [8109](8109-a-skipped-migration.md).

**Cause.** Only a module in JavaScript of ABI 2 named a hash of its migration.

**Fix.** A module of ABI 1 in JavaScript holds its source, so the trial looks there for a text with the new migration's hash. The builder for Rust reads the files that Cargo lists, and puts a hash of the tokens of each `impl Patch` in the module's source section. The trial refuses a new hash under the same version.

Hashing the compiled function was ruled out, since its code changes with every other function's index. Running both migrations needs a state of the earlier version, which is gone.

**What stays.** A module that 82cbe12b built from Rust holds neither source nor hash. Refusing every first rebuild would stop the ordinary update, so that one patch is not compared. In both languages, a change in a function that `migrate` only calls is not seen.

**Tests.** `a_changed_migration_is_not_skipped_without_a_word` and `nor_is_a_changed_migration_in_rust`.
