# 8402. A failing move killed a program that had a crash reporter

**Found by** an independent model that read what the code assumes of its surroundings.

**How it showed.** A Python guest with `faulthandler`, or with its signals blocked, died of SIGILL when another player's move passed a limit.

**Cause.** Wasmtime made each trap a fault, and caught it with a handler for the whole process.

**Fix.** `signals_based_traps(false)`, in the daemon too, so that there is one engine. Wasmtime also replaced a thread's stack for signals, and that is put back. Making only the deliberate stops by a call of the host would be quicker, but a stray address would still be a fault.

**Test.** `rules_end_alike_with_blocked_signals_and_a_small_stack` and `a_thread_keeps_its_own_stack_for_signals`.

**Cost.** Each access to memory is now checked. These are real runs, old and new in turn, on a machine with far more work than cores, so they are rough.

| Rule | Before | After |
|---|---|---|
| A move in Rust, among 100 entries | 7.4, 6.5 and 8.4 µs | 8.0, 6.9 and 7.4 µs |
| Among a million | 14.3, 13.3 and 15.1 µs | 15.3, 23.7 and 17.8 µs |
| A move in JavaScript, among 100 entries | 14.4, 11.5 and 16.0 µs | 16.0, 13.3 and 19.7 µs |
| Among a million | 26.4, 29.9 and 24.7 µs | 25.3, 35.0 and 29.4 µs |
| Sorting 30,000 objects in JavaScript | 42, 45 and 34 ms | 52, 56 and 55 ms |
| Writing 30,000 rows | 55, 55 and 52 ms | 61, 64 and 67 ms |

So a light rule takes about a tenth longer, and one that only computes about a third. Steps are unchanged.
The moves are from the example `rule`, in release builds with no link-time optimisation that differ only in `native.rs`. An earlier three pairs, under more load, differed by up to four fifths. The last two rows are the processor time of `check_determinism` in Python, at the best of eight, and there the new host was a development build.
