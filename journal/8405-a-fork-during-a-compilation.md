# 8405. A process that was forked during a compilation never ran rules

**Found by** an independent model that read what the code assumes of its surroundings.

**Cause.** The child inherited the lock of that compilation, without the thread that held it.

**Fix.** The key of each compilation names its process, and no engine is shared through a static.

**Test.** `a_process_that_is_forked_during_a_compilation_runs_the_same_rules`.
