# A rule ran out of stack at one player only

**Found by** an independent model that tested the game layer. A recursive flood fill was refused at one player and taken at another, whose loop was three frames shallower.

**The cause.** A rule had whatever stack its program had left, and running out counted as a refusal.

**The fix.** A rule in Python gets 1,000 calls, or its game's `recursion_limit`. Making the error fatal would let one move stop every game for good.
Raising Python's limit by the frames in use is not enough, since its count includes some calls in C, and differs between versions. So that is only the quick first try. A rule that fails it runs again under a trace function that counts Python's own frames. The limit is never lowered, since other threads share it, so a program with a high limit always has the slower count.
In Node.js the state's proxy counts nested calls of the game's methods.

**Still open.** Nothing sees a JavaScript function that is no method, or any call in C#. Their stacks' depths depend on the compiler's inlining, so only rewriting the game's code could count them. A copy that differs is told at the next sealed snapshot.

**The test.** `test_a_rule_nests_as_deeply_in_one_program_as_in_another` in `bindings/python/tests/test_state.py`, and "a game's methods nest as deeply…" in `bindings/node/test/state.test.ts`. That file and `bindings/csharp/tests/States.cs` each have an expected failure for the rest.

**Memory is open too.** A rule that allocates a size that a player sent ends every session: `test_known_issue_a_move_that_asks_for_too_much_memory_ends_no_session`.
These cures were weighed and not built. Counting `MemoryError` as a refusal splits machines of different sizes, and the error does not say how much was asked for. A limit on the address space covers the program's other threads too. A hook in Python's allocator is outside the stable ABI, and counts different bytes in each version.
