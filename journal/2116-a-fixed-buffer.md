# A snapshot in C# cut a fixed buffer

**Found by** an independent model that tested the packages in browsers and libraries. A game had 520 goods, and 20 after a restart.

**The cause.** Reflection shows such a buffer as a struct with one field.

**The fix.** It is refused when the session opens, as is an inline array. Mono cannot compile one of those, so that was not run.

**The test.** `WhatCannotBeStoredIsRefusedWhereTheGameIsDefined` in `bindings/csharp/tests/States.cs`.
