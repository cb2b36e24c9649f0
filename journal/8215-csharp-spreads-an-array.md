# 8215. C# takes the brackets off an array

**Found by** an independent model that tested the clients.

**How it showed.** `Play("offer", new[] { "ore" })` sent `["offer", "ore"]`.

**Cause and fix.** `params object[]` takes any array of references for the list of arguments. Only an array whose type is exactly `object[]` now counts as that list.

**Test.** "only an array of objects is a list of arguments", in `Sessions.cs`.
