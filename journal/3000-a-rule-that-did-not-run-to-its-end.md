# An async rule in C# was taken although it refused

**Found by** an independent model that tested C# games on real peers. An `async Task` move threw `IllegalException`, was settled as taken, and kept its change. As `async void` it ended every player's program, again at each restart.

**The cause.** The call returns before such a method's body has ended, or begun. C# checked nothing. Node.js noticed only a promise, and only once the rule had run. Python checked only moves, and missed async generators and decorated coroutines.

**The fix.** Each package refuses an async function or an iterator, by name.

| Rule | Refused |
|---|---|
| A move, `start`, `joined`, `left` or `migrate` | When the session opens. Python refuses a move at its decorator |
| In C#, any async method that takes a `Context` | When the session opens |
| Any other timer's rule | In `after` or `showdown`, which fails the rule that sets it. Nothing marks such a method beforehand, and an iterator is a sound helper |

**Not chosen.** Failing any rule that returns a generator: a move may do its work and then return one for the rules that call it. Python does not look for a generator behind a decorator, which may run it to its end.

**The cost.** A game with such a rule must be mended before it opens. A move that set such a timer was taken and is now refused, so its players must update together.

**The tests.** `ARuleThatWouldNotRunToItsEndIsRefused` in `bindings/csharp/tests/States.cs`, and tests of the same name in `test_session.py` and `session.test.ts`.

**A fault of the fix.** An independent model that tested it found that Node.js ran a getter named `left` while it looked for that hook, so the game did not open. Getters are now passed over, as "a game may have a getter with the name of a hook" shows.
