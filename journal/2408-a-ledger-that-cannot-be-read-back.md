# 2408. A certified world with a topic could not read its checkpoints

**How it showed.** An independent model that checked a recorded load against the promises found it, on real daemons. Every peer called its log damaged at each start, and one newcomer could end all running peers.

**Cause.** The decoder was told the greatest number of a ledger's parts, and that had not been raised when the calendar was added. Postcard ignores the count in writing. No test had all optional parts at once.

**Fix.** There is no count any more. The bytes were sound, so such logs open again.

**Test.** `a_ledger_that_has_every_optional_part_is_read_back` in the chain's tests.

**Cost.** None.
