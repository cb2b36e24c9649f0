# 8210. A page that keeps moving forgets its outcomes

**Found by** an independent model that tested the clients.

**How it showed.** A page moved in every frame, on a disk with syncs of 60 ms. After a reload, 499 moves that it had heard were taken came again with `ok: null`.

**Causes.** A fold, which stores outcomes, began only when no move waited to be written. And each move let the world forget the outcomes before it, whether or not a fold had stored those.

**Fix.** A fold that has waited for 500 ms goes first. A page's move lets the world forget only what a fold has stored, so an outcome that comes again is the true one.

**Tests.** "a page that always has a move to store still stores its outcomes", and the seeded `the_world_keeps_a_pages_outcomes_until_the_page_has_stored_them`.

**Cost.** In a page that is never idle, a move waits for a fold twice a second.
