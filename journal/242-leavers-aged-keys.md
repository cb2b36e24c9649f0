# 242. Friends who quit shortened the life of a key

**How it showed.** With real daemons and about 40 polite quits, one key had two positions after six minutes of world time. The API promises ten.

**The cause.** Keys aged by rounds, and the clock jumps over 49 to 80 of those at each leave.

**The fix.** Each keyed event carries its world time, and keys age by that, in the peer and in the ledger.

**The test.** `the_rounds_that_clocks_jump_over_for_leavers_do_not_age_a_key` in [`stories/keys.rs`](../crates/core/tests/stories/keys.rs).

**The cost.** A few bytes for each key in a checkpoint, whose format and hash change.
