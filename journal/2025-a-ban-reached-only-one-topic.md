# A ban reached only one topic

**Who found it.** An independent model that tested the fixes of the game layer.

**How it showed.** A banned key that was let in again spent its old account's coins in two topics of three.

**The cause.** Each topic got the same payload, and so the same idempotency key.

**The fix.** The key follows from the topic too.

**Tests.** `what_a_session_passes_on_reaches_each_topic`.
