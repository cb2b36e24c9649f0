# 8220. A busy page loses its last moves at a link

**Found by** an independent model that tested the clients.

**How it showed.** A page on a slow disk made five moves, and was left during a long frame. Four never had a turn.

**Cause and fix.** Moves waited in memory for an earlier write, and got their spare copy in `localStorage` only at `pagehide`, which Chromium then omits. A move that has to wait now gets that copy at once.

**Test.** "a page that ends with no warning keeps the moves that were waiting for an earlier write".

**Cost.** Two writes to `localStorage` for each move that waits, which were not timed.
