# A browser's crash lost a new player's key

**Found by** an independent model that tested the packages in real browsers and programs.

**How it showed.** A page had a move confirmed, and Chromium was killed 30 s later. The next visit was another player.

**The cause.** The key was used once `localStorage.setItem` had returned. Chromium may keep that in memory for a minute.

**The fix.** `join` and `playerId` wait for a strict IndexedDB transaction that holds a copy. A key in `localStorage` comes first, so stored keys stay. If a new key cannot be stored, the call is refused as `disk`.

**The test** is "a new key outlasts a crash of the browser", in `bindings/browser/test/visits.test.js`. It kills Chromium.

**The cost.** `localStorage.clear()` no longer makes a new player, since a page cannot tell that from a crash. A `storage` that the page passes is as durable as the page makes it.
