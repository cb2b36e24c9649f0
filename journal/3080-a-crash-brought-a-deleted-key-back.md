# 3080. A browser's crash brought a deleted key back, and destroyed the new one

**Found by** an independent model that tested pages, in Chromium with real daemons.

**How it showed.** A page deleted both of its stores to become a new player, and made a move that was confirmed. The browser was killed. At the next visit the page was the old player, and the new key was gone for good.

**Cause.** The crash undid the deletion in `localStorage`, and a key there always came first. So it overwrote the only copy of the new key.

**A failed cure.** `localStorage` noted which key had been copied to IndexedDB, and that key gave way to the copy. An independent model that tested this found that a page which imports a saved `localStorage` then silently stays the player of its first visit. To the package, an import and such a crash look the same. An import needs no fault, so the cure was taken out.

**Fix, in part.** A key in `localStorage` still comes first. The one that it replaces is now kept in the database, as `replaced key`, so that the page can get it back.

**Tests.** "a restored localStorage brings its player back…" and the expected failure "a page is still its new player…", in [`visits.test.js`](../bindings/browser/test/visits.test.js). They put the old contents back by hand, since a real crash loses them only now and then.
