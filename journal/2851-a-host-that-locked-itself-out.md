# 2851. A host that had once run on a clock far ahead could not start on the right one

**Found by** an independent model that tested the core, on real daemons, in two runs of two.

**How it showed.** `host --certified` ran for 25 s on a clock that was two years ahead. On the right clock it then said that its certificate had expired, so the owner had no peer at which to take the date back.
Worlds of three also held for good when every voter showed an old certificate.

**Cause.** It came with [2412](2412-a-host-that-never-renews.md), which has a host replace a certificate that is dated ahead. The leeway for listed voters went only to those whose certificate in the roster had expired, while links judge the one that is shown.

**Fix.** Every listed voter of a small world keeps its links, and the last one its standing, whichever of its certificates it shows.

**Test.** `voters_keep_their_links…` in [`dates.rs`](../crates/core/tests/stories/dates.rs).
