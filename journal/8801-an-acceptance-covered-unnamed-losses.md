# 8801. Accepting the loss that a refusal named accepted others too

**Found by** an independent model that tested [the trial](8101-what-a-patch-loses.md). A refusal named one avatar and advised `--accept players`, which also dropped all gold. Likewise one harmless timer hid a repayment.

**Cause.** The trial kept the first harm of each name, stopped at the first failing timer or part of a table, and explained only eight names.

**Fix.** Every harm of every topic is counted in `trial/harms.rs`, and the refusal tells of each pattern, such as `players.*.gold`, with an example and a count. Timers go by their method or variant. If a name has over 32 patterns, the most varied part of their paths becomes `*` too, so the message stays short and still covers them all.

We kept acceptance by name, since a finer one would change the interface, and a path's keys change between two tries.

**Test.** `a_refusal_tells_of_all_that_its_advice_would_accept`.
