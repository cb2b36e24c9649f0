# 8404. A prediction overran its thread's stack

**Found by** an independent model that read what the code assumes of its surroundings.

**How it showed.** Reading `predicted` on a thread with 256 KiB ended the process, for a move that nested 390 deep.

**Cause.** Wasmtime counts from the present frame, and does not know where the stack ends.

**Fix.** `with_stack` asks the system for the thread's bounds. If too little is left, or the caller is on a fiber of its own, the work moves to a new thread. The builder uses it too. So where a thread has about 1 MiB or less, as the main one has on Windows, each predicted move starts a thread. Switching stacks was rejected, since a collector that scans the program's threads would meet a stack that it does not know. Only Linux was run.

**Test.** `rules_end_alike_with_blocked_signals_and_a_small_stack`.
