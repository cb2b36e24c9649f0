# 8107. Rebuilt rules had fewer steps, and lost a timer

**Found by** an independent model that tested upgrades. The same source was built again for a game of 32 topics, and a waiting timer then failed at 125 million steps.

**Cause.** Under ABI 2 topics share their steps, and nothing asked the owner.

**Fix.** The trial needs `fewer-steps`. It also runs the waiting timers on the migrated state, and refuses if one fails that the old rules could run. That catches a renamed timer in any patch. With fewer steps it runs all of them, and otherwise one of each kind, and more for 3,000 million steps.

**Limit.** Each timer is tried on the present state. One that grows heavier before it is due can still fail.

**Test.** `a_patch_loses_no_waiting_timer_and_lowers_no_limit_unless_the_owner_accepts_that`.
