# 8109. A changed migration was skipped without a word

**Found by** a model that tested sessions, and left open since a refusal might make an owner migrate twice.

**Cause.** A state of the same version is not migrated again.

**Fix.** The manifest has a hash of the source of `migrate`, and the trial refuses a changed one under the same version. After a harmless edit, the owner accepts `skipped-migration`. Rules in Rust, and running modules of ABI 1, have no such hash.

**Test.** `a_changed_migration_is_not_skipped_without_a_word`.
