# 2856. A recovery at a banned peer was confirmed, and seated nobody

**Found by** an independent model that tested the fixes to bans, joins and recoveries, on real daemons, in four runs of four.

**How it showed.** The owner started a banned player's folder and recovered there. The new history had no seat, and the true voter's accepted event was given up.

**Cause.** It came with [2850](2850-a-bar-in-a-peers-own-log.md). Only the refusal to start had kept such a peer from a recovery, and the ledger ignores that its application fails.

**Fix.** A recovery is refused at a peer that the ledger would not admit, unless that still has a seat or is the last voter.

**Test.** `a_banned_peer_that_is_off_the_roster…` in [`dates.rs`](../crates/core/tests/stories/dates.rs).
