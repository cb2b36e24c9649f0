# A rule ran out of stack at one player only

**Found by** an independent model that tested the game layer. A recursive flood fill was refused at one player and taken at another, whose loop was three frames shallower.

**The cause.** A rule had whatever stack its program had left, and running out counted as a refusal.

**The fix.** A rule in Python gets 1,000 calls, or its game's `recursion_limit`.
Raising Python's limit by the frames in use is not enough, since its count includes some calls in C, and differs between versions. So that is only the quick first try. A rule that fails it runs again under a trace function that counts Python's own frames. The limit is never lowered, since other threads share it, so a program with a high limit always has the slower count.
In Node.js the state's proxy counts nested calls of the game's methods.

**A cure that was undone.** Nothing counts a JavaScript function that is no method, Python's library, or any call in C#. For those, a lack of stack was made no outcome: the session undid the rule, and waited for a later snapshot from the players that had room.
An independent model that tested this on real processes found it worse than the fault. One move then stopped every game for good: 10,000 `[` for `json.loads`, `Math.max(...list)` of 200,000 items, or an endless recursion. All players had refused those alike. A game with turns also stopped when the waiting player's turn came, and a repair settled such a move as taken.

| Not chosen | Why |
|---|---|
| Trying again on a larger stack, and refusing only if that overflows too | In Node.js 20, `v8.setFlagsFromString("--stack-size=7000")` left the depth at 13,955 calls. And the margin would be too small: five functions that call each other reached 2,463 rounds cold and 69,470 once optimised |
| Ending the session, as for memory | One player with less stack would meet the same move at each restart, although the world had gone on |
| Sampling the depth when a rule reads the state | Engines report different frames, and a function need not read the state |

**Still open.** Such a rule can fail at one player only. .NET and Rust end the program. `bindings/node/test/state.test.ts` and `bindings/csharp/tests/States.cs` have an expected failure each.

**The tests.** `test_a_rule_nests_as_deeply…` in `bindings/python/tests/test_state.py`, and "a game's methods nest as deeply…" in `bindings/node/test`.

**Memory is open too.** A rule that allocates a size that a player sent ends every session: `test_known_issue_a_move_that_asks_for_too_much_memory_ends_no_session`.
These cures were weighed and not built. Counting `MemoryError` as a refusal splits machines of different sizes, and the error does not say how much was asked for. A limit on the address space covers the program's other threads too. A hook in Python's allocator is outside the stable ABI, and counts different bytes in each version.
