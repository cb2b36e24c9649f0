# A snapshot in C# merged fields of one name

**Found by** an independent model that tested the game layer. After a restart, an auction got the number 3 where the other player had 1.

**The cause.** A class's and its base's private fields were written under one key, and both loaded the last value.

**The fix.** Both values were always in the snapshot, in a fixed order, so loading now takes them in turn. The bytes stay, and old snapshots load whole.
The property test covers two more faults of this kind. A struct or a game that implements `IEnumerable` was saved as an array that could not be loaded, and rules formatted and sorted text in the player's culture.

**The test.** `GeneratedGamesEndAlikeInEveryCopy` and the pinned snapshot, in `bindings/csharp/tests/States.cs`.
