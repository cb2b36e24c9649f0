# 8800. A patch renamed a showdown's closing rule, and the deposits were lost

**Found by** an independent model that tested [the trial](8101-what-a-patch-loses.md). The patch needed no `--accept`, and a lottery's pot was never paid. The same happened to a timer that needs what an earlier one makes.

**Cause.** The trial runs each waiting timer early, and excused any that the old rules also failed. An open showdown has no values yet, so its closing rule often fails.

**Fix.** A timer is excused only if both modules fail it for the same cause, which is the failure's words without their place and numbers. A method or variant that only the new rules lack is never the same cause.

**Cost.** A patch that rewords such an early failure needs `failing-timers`.

**Test.** `a_timer_that_cannot_run_yet_is_excused_only_if_it_fails_as_it_did`. It caught the first version, which left the line's file in the words.
