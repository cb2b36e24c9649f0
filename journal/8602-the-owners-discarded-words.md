# 8602. Any player could publish the owner's discarded words again

**Found by** two independent models, which tested the guards and the owner's tools.

**How it showed.** After a recovery a guest published the bytes of a discarded patch, rescue, naming or ban, and every game took it.

**Cause.** Games checked only the signature, and that nothing later had been seen.

**Fix.** An activation of a module of ABI 2 signs its history, and counts only in an event of that history. One that is on its way at a recovery is signed again, or refused if the peer lacks the key. A stored one names none, and counts as before.

A naming of an earlier history may stand, and a game may first need it long after the recovery. So from ABI 2 on it counts only if it was signed in an ancestor of the game's history, before the time at which the world left that.

**What stays.**

- An activation of a module of ABI 1 names no history, since 82cbe12b must be able to take it. The next activation outdates it.
- A naming that was signed just before the branch and sealed after it still counts for dealing, as one that was never sealed does.
- A ban names neither a history nor a time of the world. Refusing all that are dated before a recovery was considered and dropped: games are shown a ban only once its key has an account, so a banned key could take its old account back after any recovery. The cure is a ban that signs its history and the world's time, to be judged as a naming is. That is a new kind of change in the ledger. Until then a new certificate lifts the ban.

**Tests.** `a_patch_or_a_rescue_that_was_given_up…`, `an_activations_history…`, `a_patch_that_is_on_its_way…` and `a_naming_counts_after_a_recovery…`. Two `known_issue_a_given_up…` tests show the first and the last of what stays.
