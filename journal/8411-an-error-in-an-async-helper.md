# 8411. An error in an `async` helper was lost

**Found by** an independent model that wrote rules as games are really written.

**How it showed.** A helper that awaited nothing threw `Illegal`, and the move was taken. In a migration, the land was gone.

**Cause.** A rejected promise that nothing listens to queues no job, and the prelude looked only for jobs.

**Fix.** QuickJS's tracker notes each such promise, and its error becomes the rule's own, or the load's. Failing every rule that makes a promise was rejected, since timers that work today would be lost.

**Test.** `an_error_in_an_async_helper_is_its_rules`.
