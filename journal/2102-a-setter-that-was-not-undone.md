# A change through a setter was not undone

**Found by** an independent model that tested the game layer. A refused move still took ten gold, and the predicted state lost ten more.

**The cause.** The proxy assigned to the raw object, so the setter ran with no proxy as `this`.

**The fix.** The trap calls an inherited setter with the proxy. `Object.getOwnPropertyDescriptor` leaked raw objects too, and now gives proxies.

**The test.** "a change through a setter is undone" in `bindings/node/test/state.test.ts`.

**The same in Python.** `object.__setattr__`, which is how a frozen dataclass changes itself, writes to `__dict__` in C. Only a data descriptor sees that. A descriptor in Python slows every read of its field, so a game's records get them only if its modules make that call outside a constructor. New fields' names come from the strings in that code.
A descriptor with no `__get__` would keep reads quick, but is itself the answer for a missing field. Audit hooks do not see plain attributes, and dictionary watchers need Python 3.12. The tests are `test_a_change_by_object_setattr_is_undone` and `test_a_frozen_record_that_changes_itself_is_stored_and_undone`.

**In a module with no record,** the call was not found. Nor was one in a class that is no record, or in a table of functions. The search now covers all those, in each of the program's own modules that the game's lead to.
It leaves out installed packages that have no record, since any such call in one would slow every game that imports it. The tests are `test_object_setattr_in_a_module_with_no_record_is_undone` and `test_object_setattr_in_a_class_that_is_no_record_is_undone`.

**That search split players,** as an independent model that tested it on real peers found. It left out the game's own package where pip had installed it, so one player undid a refused move and another did not. The game's top-level package now counts wherever it is.
That model also found calls in a folder with no `__init__.py`, in a nested table, behind a decorator, and in another object's constructor. The garbage collector now names every function of the searched modules, however it is kept. A constructor is left out only if its bytecode passes `self`.
The tests are `test_object_setattr_is_undone_wherever_the_game_is_installed` and `…wherever_its_function_is_kept`.

**Still open** for a computed name of a new field, and for a call in another installed package or in a module that only a function imports: `test_known_issue_object_setattr_that_no_search_finds_is_undone`. No descriptor can wait under a name that is unknown, so only a walk of every record after each rule could see that.

**Under `python -m`,** an independent model that tested this found that an installed game still differed from its source, since its module is named `__main__`. The package now comes from `__package__`, in the same test.

**Cost, and a cure that was taken out.** With 200 modules and 16 million numbers, `gc.get_referrers` makes opening a session take 1.6 s. `gc.get_objects` took 0.1 s, but an independent model that tested it found that its list holds other threads' half-built tuples. Those threads then failed with `SystemError`, which once split a game.
