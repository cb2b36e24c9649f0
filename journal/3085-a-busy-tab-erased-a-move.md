# 3085. A busy tab erased the stored move of another

**Found by** an independent model that tested pages, in Chromium with a real daemon.

**How it showed.** On `http://`, where two tabs may play at once, one made a move while its gateway was away, and was closed. The other was in a task of 60 ms that ended in a move of its own. The first move was never made.

**Cause.** [Each tab adopts the other's moves](2002-two-tabs-confirmed-moves-that-never-happened.md) by reading `localStorage` before it writes. A busy tab reads its own stale cache, so it replaced a write that it had not seen.

**Fix.** The browser tells a tab of that write afterwards, with its text. If the storage no longer has that text, the tab takes its moves in.

**A failed cure** took in every such text. An independent model that tested it froze a tab, which at its thaw heard of all the other's earlier writes, and made three moves again that a recovery had given up. Only the last text counts now, once 200 ms have passed with no other.

**Test.** "a tab takes in the moves that its own write has replaced unseen", in [`visits.test.js`](../bindings/browser/test/visits.test.js), sends that event by hand. The real race was run twice with the fix, and lost nothing.

**What is left,** from reading. The busy tab must outlive its task by that long. The move that it adopts comes after its own.

**Still open.** With two busy tabs, the second one's write follows the text that had the move, which is then passed over. An independent model that tested it lost the move in three real runs of three. The test above asserts that such a text is passed over.
