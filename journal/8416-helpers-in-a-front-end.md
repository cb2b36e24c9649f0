# 8416. Helper methods that worked in a rule threw in a front end

**Found by** an independent model that wrote rules as games are really written.

**Cause.** A session's values are proxies that inherit nothing, so that a player's key `constructor` finds nothing. The engine's `structuredClone` refuses a proxy.

**Fix.** While a method or getter of the game's class runs, `hasOwnProperty` is found, and `structuredClone` first copies the proxies away. A value can also stand in a template. Plain frozen objects were rejected, since every lookup by a player's key could then find an inherited method. So other code still copies a value through JSON, as the manual now says, and inside a helper the key `hasOwnProperty` finds that method.

**Test.** `helped` in [the sessions' tests](../bindings/node/test/session.test.ts).
