# A change through a setter was not undone

**Found by** an independent model that tested the game layer. A refused move still took ten gold, and the predicted state lost ten more.

**The cause.** The proxy assigned to the raw object, so the setter ran with no proxy as `this`.

**The fix.** The trap calls an inherited setter with the proxy. `Object.getOwnPropertyDescriptor` leaked raw objects too, and now gives proxies.

**The test.** "a change through a setter is undone" in `bindings/node/test/state.test.ts`.

**Still open.** `object.__setattr__` on a stored record is not undone: `test_known_issue_a_change_by_object_setattr_is_undone`.
