# 8521. A delay hid a missing seat from four tests

**Found by** the gate, on a busy machine.

**How it showed.** A test of the Node.js package failed once, since an owner's recovery got `not_holding`.

**Cause.** The test waits until its second peer no longer says that it is waiting for its seat. A status has one cause, and `delayed` comes before `awaiting_seat`, so on a busy machine the wait can end early. The founder is then still the only voter when it stops, goes on by itself after its restart, and rightly refuses a recovery.
The failing run kept no status, so this is inferred. With the wait intact 80 of 80 runs passed, and with it cut short 24 of 24 failed with that error.

**Fix.** The wait also lasts while the cause is `delayed`. The tests for Python, C# and C had the same wait. Nothing that they assert has changed.
