# A young call ended with the oldest

**Found by** an independent model that tested clients, gateways and topics, and an independent model that checked a recorded load against the promises.

**How it showed.** A call was unknown after 1 s.

**The cause.** All calls shared the oldest one's 30 s.

**The fix.** Each call has its own. The old entry stays in the chain until its signature has expired, so the young one cannot overtake it.

**The test** is `a_young_call_outlasts_an_old_one_and_is_delivered_after_it`, in `crates/client/tests/stories`.
