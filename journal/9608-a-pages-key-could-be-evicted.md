# 9608. A page's only key could be evicted with no word

**Found by** an independent model that read what the code assumes of its surroundings.

**The fault.** A page keeps its key in IndexedDB, which a browser may clear when space is short or the site goes unused. The page then becomes a new player. Nothing asked the browser to keep it, and nothing said so.

**Fix.** A page that keeps a key there calls `navigator.storage.persist()` once, and does not wait, since Firefox asks its user. If the browser refuses, or has no such call, the console says so and names `playerKey()`, as the package's README now does.

**What stays.** A browser may refuse, and only a copy of the key elsewhere then helps. Firefox shows a prompt, which was not tried.

**Test.** `a page asks its browser to keep the key, and warns if that refuses`, in Chromium with both answers mocked. No eviction was provoked.
