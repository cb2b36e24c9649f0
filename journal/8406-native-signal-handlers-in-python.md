# 8406. A Python session removed the signal handlers of native code

**Found by** an independent model that read what the code assumes of its surroundings.

**Cause.** An update holds signals by swapping Python's handlers, and `signal.signal` also gives the system Python's own handler anew.

**Fix.** The native half saves the signal's action and restores it around each swap. For that microsecond Python's handler is still the system's. Windows is unchanged.

**Test.** `test_holding_signals_leaves_the_handler_of_native_code`.
