# 2525. A world that names its voters needs one's identity to recover

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it shows.** The owner's key and a follower's log are not enough to recover such a world.

**Cause.** The driver denies a peer that is not named a vote key, although the ledger lets a recovery seat it.

**Fix.** The core gets the key and holds it back. It uses it to countersign a recovery, and for as long as the roster then lists the peer as a voter.

**Cost.** A guest of such a world now has a file `vote-key`.

**Test.** `a_guest_can_recover_a_world_that_names_its_voters`, on real daemons.
