# 215. A checkpoint that a crash interrupted was never written

**How it showed.** A friend with a fresh ticket could not join a host that had crashed between a block and its checkpoint (real peers, 4 of 4).

**Cause.** The restart replayed the block, and tickets named a checkpoint that was in no log.

**Fix.** The peer writes it at its first upkeep, or before its next block if that comes first. A first cure skipped it if the head had moved.

**Tests.** `a_host_that_crashed_just_before_a_checkpoint_still_lets_friends_in`.

**Cost.** None.
