# 366. A roll call never ends

**How it showed.** A roll call at a live peer gave no answer in ten minutes while an overruled friend was running.

**Cause.** The call waited for the furthest head that anyone claimed, for as long as the caller's own head moved. In a live world it always does.

**Fix.** Heads in earlier histories do not count. That left any member that lies, so the call now waits only until no replay has brought a round for 5 s.

**Tests.** `overruled::a_roll_call_ends…` and `guests::a_guest_cannot_keep_a_roll_call_open…`. **Cost.** None known.
