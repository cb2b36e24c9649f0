# 2525. A world that names its voters needs one's identity to recover

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it shows.** The owner's key and a follower's log are not enough to recover such a world.

**Cause.** The driver denies a peer that is not named a vote key, although the ledger lets a recovery seat it.

**Still open.** No cure has been tried.

**Test.** `known_issue_only_a_named_voters_identity_can_recover_its_world`.
