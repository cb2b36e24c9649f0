# An old recovery moved a later link's trustees back

**Found by** an independent model that tested the fixes of clients.

**How it showed.** A link named three trustees. The one seat of an earlier recovery showed pages another history, and they followed it.

**The cause.** A link did not say which history its trustees are of. The fix of [2206](2206-a-link-of-a-lost-run.md) assumed the first.

**The fix.** A link that a client gives out ends with that history, which older releases ignore. The pin moves back only if it is known to be of an earlier history than the recovery.

**The test** is `an_earlier_recovery_moves_no_link_back_to_its_one_seat`, in `crates/client/tests/stories`.

**The cost.** A link from a member, or one that the last release stored, ends a client of topics with `unknown_history` if its trustees were given up.
