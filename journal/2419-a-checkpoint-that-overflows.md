# 2419. A false checkpoint could overflow, and lift a bound on memory

**How it showed.** [1014](1014-a-search-for-remote-panics.md) found it by editing checkpoints, and left it.

**Cause.** Nothing checked a checkpoint's world time or capacity.

**Fix.** A decoded ledger's times must be under 2⁴⁰ rounds, and a peer skips only to one that has the round length and the capacity that the owner has signed.

**Test.** `a_checkpoint_whose_time_or_capacity_would_overflow_is_refused` in the chain's tests. The search of 1014 was not repeated.

**Cost.** None.
