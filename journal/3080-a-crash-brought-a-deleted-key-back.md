# 3080. A browser's crash brought a deleted key back, and destroyed the new one

**Found by** an independent model that tested pages, in Chromium with real daemons.

**How it showed.** A page deleted both of its stores to become a new player, and made a move that was confirmed. The browser was killed. At the next visit the page was the old player, and the new key was gone for good.

**Cause.** The crash undid the deletion in `localStorage`, and a key there always came first. So it overwrote the only copy of the new key.

**Fix.** `localStorage` notes which key has been copied to IndexedDB. That key gives way to the copy. Any other still comes first, as one of commit 427adc4f or one that a page has restored by hand must.

**Test.** "a crash that undoes the deletion of an old key…" in [`visits.test.js`](../bindings/browser/test/visits.test.js). It puts the old contents back by hand, since a real crash loses them only now and then.

**What is left,** from reading. The note is as slow to reach the disk as the key. If the first visit with this release, the deletion and the crash all fall within one of the browser's writes, the old key looks like one that was restored.
