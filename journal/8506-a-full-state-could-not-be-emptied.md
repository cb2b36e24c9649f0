# 8506. A full state refused the rules that would empty it

**Found by** an independent model that tested a game at its limits.

**How it showed.** At 192 MiB, 2,000 timers that each counted a letter and deleted it failed with "the state is full", and were lost. The count gained a digit before the letter went.

**Cause.** The limit was judged at each write.

**Fix.** From ABI 2 on it is judged on the state that a rule leaves, and only what the rule has increased counts. A rule writes at most 16 MiB, which bounds the excess meanwhile. ABI 1 is as it was, since stored games must replay.

**Test.** `a_full_state_takes_a_rule_that_leaves_it_smaller…`.
