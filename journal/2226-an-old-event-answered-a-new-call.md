# A replayed event answered a new call

**Found by** an independent model that tested the fixes of clients.

**How it showed.** A page used keys again after eleven minutes. Two calls were refused as `key_reused`, and were delivered.

**The cause.** Any event with its key settled an entry, and the fixes of [2202](2202-a-client-that-mixed-two-runs.md) and [2209](2209-a-retry-that-cut-the-chain.md) read old rounds again.

**The fix.** An event from before an entry's first signature does not answer it while a copy can count.

**The test** is `an_event_whose_key_the_world_has_forgotten_answers_no_new_call`, in `crates/client/tests/stories`.
