# 246. A C# handler that threw cost an event

**How it showed.** A `StateChanged` handler threw once, and the game got positions 2 and 3 with no gap, in 12 to 15 of 20 real starts.

**The cause.** The handler ran after an item had been taken from the library and before it was returned.

**The fix.** It runs only when a poll has no item. The other packages run no game code between those two steps.

**The test.** [`Handler.cs`](../bindings/csharp/tests/Handler.cs).

**The cost.** A game that always breaks out of its poll early hears of a state late.
