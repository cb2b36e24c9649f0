# 8107. Rebuilt rules had fewer steps, and lost a timer

**Found by** an independent model that tested upgrades. The same source was built again for a game of 32 topics, and a waiting timer then failed at 125 million steps.

**Cause.** Under ABI 2 topics share their steps, and nothing asked the owner.

**Fix.** The trial needs `fewer-steps`. It also runs the waiting timers on the migrated state, and refuses if one fails that the old rules could run. That catches a renamed timer in any patch. It tries one of each kind, and more for 3,000 million steps.

A trial alone was not enough, since a timer may be set after it, or grow heavier before it is due. So the record notes how many timers were set before the limits fell, and one of those that fails is run again with ABI 1's steps.

**Cost.** Such a timer can take a whole rule beyond its topic's share, once.

**Test.** `a_patch_loses_no_waiting_timer_and_lowers_no_limit_unless_the_owner_accepts_that`.
