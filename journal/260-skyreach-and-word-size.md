# 260. One move split Skyreach by word size

**How it showed.** A claim of island 4294967296 enrolled its player on 64-bit machines, and would be malformed on 32-bit ones. No 32-bit machine was run.

**The cause.** The field is a `usize`.

**The fix.** A number over `u32::MAX` is malformed everywhere.

**The test.** `a_move_has_the_same_effect_on_machines_of_either_word_size` in [`rules.rs`](../examples/skyreach/tests/rules.rs).

**The cost.** None.
