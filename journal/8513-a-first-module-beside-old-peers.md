# 8513. A world's first module could be activated beside peers that cannot run it

**Found by** an independent model that tested the change to ledger version 4.

**How it showed.** A world with no module had peers of 82cbe12b, at ledger version 3. Its first module, of ABI 2, was taken. The old peers stayed live with no game, no later patch of either release was taken, and an old peer advised a rescue, which judged every confirmed move again.

**Cause.** A first module was exempt from needing version 4, because a stored game of native rules holds the ledger at version 2 until it has one. That reason does not hold at version 3.

**Fix.** The exemption ends with version 2. That alone would have locked out a stored game in a world that had reached version 3, since its peers went on holding the ledger back. They now do so only while it has version 2 or less, after which there is no way back to protect.

**What stays.** Peers of 82cbe12b in a world at version 2 still get no game from a first module of ABI 2.

**Test.** `a_worlds_first_rules_need_no_later_ledger_where…`.
