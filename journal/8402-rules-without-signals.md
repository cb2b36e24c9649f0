# 8402. A failing move killed a program that had a crash reporter

**Found by** an independent model that read what the code assumes of its surroundings.

**How it showed.** A Python guest with `faulthandler`, or with its signals blocked, died of SIGILL when another player's move passed a limit.

**Cause.** Wasmtime made each trap a fault, and caught it with a handler for the whole process.

**Fix.** `signals_based_traps(false)`, in the daemon too, so that there is one engine. Wasmtime also replaced a thread's stack for signals, and that is put back. Making only the deliberate stops by a call of the host would be quicker, but a stray address would still be a fault.

**Test.** `rules_end_alike_with_blocked_signals_and_a_small_stack` and `a_thread_keeps_its_own_stack_for_signals`.
