# A listener that threw froze its session

**Found by** an independent model that tested the game layer. The session said that it was ready, and applied nothing more.

**The cause.** The exception ended the loop of updates.

**The fix.** It is thrown again from a task of its own. In C#, a `RuleFailed` handler that threw lost that update's news, which now waits for the next call.

**The test.** "a listener that throws…" in `bindings/node/test/session.test.ts`, and `NeitherTheScreenNorAHandlerHarmsASession` in `bindings/csharp/tests/States.cs`.
