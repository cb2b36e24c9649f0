# 9512. No draw happened after a recovery at a guest

**Found by** an independent model that tested the owner's tools ([8702](8702-games-and-clients-that-wait-for-good.md)).

**Cause.** Only named voters deal, and a recovery leaves the names as they were.

**Fix.** In a world with a module, `world recover` and `Node::recover` then name the recovered peer, if no named voter has answered the roll call. The owner has just trusted that peer with the whole history.

**Rejected, unbuilt.** To let any member deal while the named are absent would let a cheater foresee the numbers by keeping the host away.

**Tests.** `draws_go_on_after_a_recovery_that_leaves_every_named_voter_out` and `a_recovery_that_leaves_out_every_named_voter_names_its_own_peer`.

**Cost.** A former voter that returns after all must be named again. A recovery that was signed elsewhere and is only carried to a peer names nobody.
