# Two fields of a C# struct loaded as one

**Found by** an independent model that tested C# games on real peers. A struct implemented `IRange<int>` explicitly. It held 1 and 9, and after a restart 1 and 1.

**The cause.** A property's key is its field's name up to the first `>`, so both were `IRange<int`. Both values were written, and both fields read the last.

**The fix.** Fields that share a key take its members in order, as those of a game and its base class already did. One function now does that for both. No byte of a snapshot changes, and one that commit 427adc4f wrote loads whole.

**Not chosen.** Cutting at the last `>`. That changes the snapshots of a struct with only one such property, which were right, and so splits old and new programs.

**Still so.** News gives a value as a dictionary, which has only the last member of such a key.

**The test.** `AStructsFieldsOfOneNameStayApart` in `bindings/csharp/tests/States.cs`.
