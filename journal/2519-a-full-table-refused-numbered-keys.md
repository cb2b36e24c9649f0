# 2519. A full table refused numbered keys

**Found by** an independent model that checked the remaining promises, on real daemons.

**How it showed.** With 131,072 plain keys, the first numbered key got 429 and the advice to use numbered keys.

**Cause.** Only a run that had begun was spared.

**Fix.** The table has room for 16,384 more entries that only numbered keys may take. The check moved to where the key itself is known, and not only its hash.

**Test.** `a_run_can_begin_while_other_keys_fill_the_table` in [`keys.rs`](../crates/core/tests/stories/keys.rs).
