# 8209. A game that throws loses its outcomes

**Found by** an independent model that tested the clients.

**How it showed.** A C# game threw at the first of ten `settled` news, within `using`. No later session reported the other nine. Python's `finally: game.close()` did the same.

**Cause.** Closing counted the last update's outcomes as heard, unless Rust itself was panicking.

**Fix.** Python's `close` looks for an exception on its way. C#'s `Dispose` is not told of one, so a session keeps the outcomes that the game has not read. Disposing of only the peer does the same. A game that never reads news goes by its tasks, and keeps none.

Never to count outcomes at closing would repeat them after every clean exit. Counting the thread's exceptions was built first, and failed: Mono raises no `FirstChanceException`.

**What is left.** The outcome at which a C# game throws counts as heard. C, and Rust's `?`, give no sign of failure. A C program calls `"keep_outcomes"` before it closes. A Rust program that takes news with `next` loses at most the one that it failed at.

**Tests.** `OutcomesComeAgainOnlyAfterAnException` in C#, and `test_outcomes_come_again_only_after_an_exception` in Python.
