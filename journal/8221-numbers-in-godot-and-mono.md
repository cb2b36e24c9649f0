# 8221. Godot and Mono change a game's numbers

**Found by** two independent models, which tested the clients.

**How it showed.** The example for Godot sent 1e-7 as 0. Under Mono, 12 of 20,000 prices were read one bit off. In both, an offer of the state's own price was refused.

**Causes.** `JSON.print` writes six decimals, and Mono's `double.Parse` does not always give the nearest double.

**Fix.** The example writes the first 18 digits of a float's exact value. C# compares Mono's result with the exact decimal, and moves to the nearest double.

**Tests.** The numbers in `test_market.py`, and "a number is read to its last bit" in `Sessions.cs`.
