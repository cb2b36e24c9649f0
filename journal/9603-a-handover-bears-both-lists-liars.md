# 9603. A handover bears the liars of both lists

**Found by** the model that wrote [7700](7700-a-handover-keeps-its-tolerance.md), by reading.

**The fault.** Two lists of ten may each have a liar. While the vote changed hands, 11 to 19 voters held both, and bore one.

**Fix.** From ledger version 4, and from the first nominee's join until the old voters are dismissed, a council bears the named list's share of liars besides that of all voters. Every liar is on one of the lists, and the old list is no longer than the voters, so the sum covers them.

**Rejected on paper.** Seating no nominee until all can change places at once gives councils of one list each. But old voters who leave meanwhile would then have no successors.

**Cost.** While one of ten is replaced, the quorum is 7 of 10 where it was 6, and 7 of 11 as before. Nothing changes for a list of under ten at the default share.

**What stays.** A named list that is not all there bears the share of those who are, as any growing world does.

**Test.** `while_two_lists_of_ten_vote_together_they_bear_a_liar_of_each` reads each council's thresholds. No simulated liars split a world this way before the fix.
