# Ctrl-C took items from a Python stream

**Found by** an independent model that tested the packages, as a suspicion. A timer that raises `KeyboardInterrupt` every few events showed it at once on a real peer's stream.

**The cause.** A signal's handler can run after any call. An item left its queue several calls before it was returned. A read was also started before the stream noted it, so a whole batch could go.

**The fix.** An item leaves its queue by `del`, with no call between that and its return. A read is noted in the same way just before it starts. The stream also waits without a future's lock, which an interrupt can leave held. A first version used `with` for its own locks, and hung in Python 3.14, which can be interrupted just after `__enter__`.

**What no package can cure.** The handler can also run in the caller, after `next(stream)` has returned and before its result is assigned. A `for` loop has no such moment.

**The tests.** `bindings/python/tests/test_interrupts.py`. Those of a `Peer` fail without the fix. A `Client` had the same mistake by reading, but its tests did not hit it.
