# A rule ran out of stack at one player only

**Found by** an independent model that tested the game layer. A recursive flood fill was refused at one player and taken at another, whose loop was three frames shallower.

**The cause.** A rule had whatever stack its program had left, and running out counted as a refusal.

**The fix.** A rule in Python gets 1,000 calls, or its game's `recursion_limit`.
Raising Python's limit by the frames in use is not enough, since its count includes some calls in C, and differs between versions. So that is only the quick first try. A rule that fails it runs again under a trace function that counts Python's own frames. The limit is never lowered, since other threads share it, so a program with a high limit always has the slower count.
In Node.js the state's proxy counts nested calls of the game's methods.

**The rest.** Nothing counts a JavaScript function that is no method, Python's library, or any call in C#. There the shell now undoes the rule and answers `out_of_stack`, which is no outcome. The session waits for a later snapshot, as after a gap, and learns its own moves' outcomes from that. A prediction just drops the move, or loads its state anew.

| Not chosen | Why |
|---|---|
| Trying again on a larger stack, and refusing only if that overflows too | In Node.js 20, `v8.setFlagsFromString("--stack-size=7000")` left the depth at 13,955 calls. And the margin would be too small: five functions that call each other reached 2,463 rounds cold and 69,470 once optimised |
| Ending the session, as for memory | One player with less stack would meet the same move at each restart, although the world had gone on |
| Sampling the depth when a rule reads the state | Engines report different frames, and a function need not read the state |

**The cost.** An endless recursion in such code was refused at every player. Now it stops every game until its rule is mended, since no program can tell it from a deep one. A player who controls the depth can cause that.

**Still open.** A rule that catches the error hides it, unless what it throws names that as its cause. .NET and Rust end the program. `bindings/node/test/state.test.ts` and `bindings/csharp/tests/States.cs` have an expected failure each.

**The tests.** `test_a_rule_nests_as_deeply…` and the two `…is_no_outcome` in `bindings/python/tests/test_state.py`. "a game's methods nest as deeply…", "running out of stack is no outcome…" and "a player that lacks the stack…" in `bindings/node/test`. `ALackOfStackIsNoOutcome` in C#, which throws the error itself. `a_page_that_lacks_the_stack…` in `crates/client/tests/stories/games.rs`.

**Memory is open too.** A rule that allocates a size that a player sent ends every session: `test_known_issue_a_move_that_asks_for_too_much_memory_ends_no_session`.
These cures were weighed and not built. Counting `MemoryError` as a refusal splits machines of different sizes, and the error does not say how much was asked for. A limit on the address space covers the program's other threads too. A hook in Python's allocator is outside the stable ABI, and counts different bytes in each version.
