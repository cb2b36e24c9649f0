# A stopped client refused the retry of a delivered event

**Found by** an independent model that checked a recorded load against the promises.

**How it showed.** The retry got `Stopped`, which is a refusal, while the member had the event.

**The cause.** An ended or full client refused a call without looking at its key.

**The fix.** A call with a key is refused only where a ledger has shown that the key has no event. Otherwise it is unknown.

**The test** is `a_client_that_has_ended_or_is_full_refuses_no_call_that_may_be_a_retry`, in `crates/client/tests/stories`.
