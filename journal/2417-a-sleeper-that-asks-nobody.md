# 2417. A member whose timer stood still in its sleep asked no lasting contact

**How it showed.** An independent model that tested sleeping and restored machines found it, on real daemons. A laptop woke, and took the rounds that a past seat had made up, although its lasting contact was in reach.

**Cause.** A member rechecks once its head has stood still for 30 s by its timer, and on most systems that timer does not run during a sleep.

**Fix.** A step of over 30 s in the wall clock counts too.

**Test.** `a_member_whose_timer_stood_still…` in [`objections.rs`](../crates/core/tests/stories/objections.rs), whose control leaves the wall clock out and is misled.

**Cost.** Setting a clock forward causes one recheck, which takes up to 3 s if the lasting contacts are silent.
