# A snapshot changed a record's class

**Found by** an independent model that tested the game layer. After a patch, a player who restarted had 20 coins and one who did not had 10.

**The cause.** A snapshot has only a class's name, and loading guessed among the classes of that name. A running game kept the first class.

**The fix.** Storing a value is now saving and loading it, so the two cannot differ. A bare name means the class that is nearest to the game's code, and any other gets a qualified name. A migration gives old records the new version's classes.
Unique names would have changed every snapshot. Refusing a name that two classes have would depend on what else a program has imported, and so would differ between players. Loading also runs the imports inside the game's functions if it lacks a class.

**The test.** `test_records_of_one_name_keep_their_classes`, the two tests after it, and the property test, in `bindings/python/tests/test_state.py`.
