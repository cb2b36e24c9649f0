# 284. A guest that hurried the rounds

**How it showed.** A guest with no vote said that it was ready and that it was leaving, again and again. In simulation a retry was delivered twice after 378 s, a certificate for ten minutes expired after 254 s, and running voters were evicted.
With real peers a council of three fell to two.

**The cause.** The roster took `Ready` from a member with no vote key, so its leave counted as a seat's, and clocks jumped past its last rounds.

**The fix.** Both count only from a member with a vote key. Honest leaves shortened a certificate's life too, so the gate's date now stands still in the rounds that clocks jump over.

**Tests.** In `stories/guests.rs`: the four about hurrying, evicting, certificates and retries, and `friends_that_quit_do_not_make_certificates_expire_early`. **The cost** is a change in how sealed rounds are applied.
