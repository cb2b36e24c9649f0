# A peer that was stopping gave a place with no checksum

**Found by** an independent model that checked a record of calls against the promises, on real daemons. One of 652 look-ups said `delivered` with the place `1808@0`, where the stream had `1808@0:316240324`.

**The cause.** The checksum of an event that is no longer in memory comes from the log. Once that had closed, the answer went out with none, although the ledger had it.

**The fix.** The peer then asks its ledger, as it does for an event that its log lacks. The ledger has none in the two cases of [2213](2213-a-retrys-place.md): in version 1, and after ten minutes.

**A wrong guess.** Thousands of look-ups during each of ten stops did not hit the moment. The test asks after the log has closed.

**The test** is `a_receipt_has_its_checksum_although_the_log_has_closed`, in `crates/murmuration/src/stream/receipt.rs`.
