# An index that a snapshot drops

**Found by** an independent model that tested the packages in browsers and libraries. A value under index 4,294,967,295 was in the running state and not in its snapshot.

**The cause.** `isIndex` took one number more than the language does.

**The fix.** That key is refused, also in an array that the same rule has made. An index over a million past the end fails at once, since a loop over its holes would stop every game for minutes.

**The test.** "an array refuses every key…" in `bindings/node/test/state.test.ts`.
