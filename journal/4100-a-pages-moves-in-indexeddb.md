# 4100. A page's key and moves are in IndexedDB alone

**The problem.** Three known faults had one cause, which was that `localStorage` decided. A crash lost a move that the page had already shown ([2022](2022-a-power-cut-can-lose-the-last-move.md)),
busy tabs wrote over a closed tab's move ([3085](3085-a-busy-tab-erased-a-move.md)), and a crash brought a deleted player back ([3080](3080-a-crash-brought-a-deleted-key-back.md)). Each had had a partial cure.

**The design.** A move is one record under a key that no other tab uses, and it is neither predicted nor sent until the synced write has ended. So what a player has seen is never lost.
When outcomes come, one transaction reads all records, takes in those of other tabs, and replaces them with the whole outbox. Losing that only repeats an outcome, so it is not synced.

| Option | Why not |
|---|---|
| Read, merge and write the whole outbox for each move | It needs the page to be alive between the read and the write, so a move made just before a reload is lost. A plain write that is committed at once needs no more of the page |
| One transaction for each move | A game that moves in every frame would queue without bound on a disk that syncs more slowly. One write is under way at a time, and what waits goes at once when the page closes |
| Keep `localStorage` as well, for moves within the call | That is the design which had the three faults |
| Count every stored move as sent, since another tab may adopt it | A new session whose key has played elsewhere would be told `forgotten` of a move that it never sent. A tab that adopts a move tells the others instead |
| Hold a commitment back too | Its key follows from the player's, so one that is sent and not stored is still revealed |

**Earlier storage.** The key and each outbox are taken over at their first use, by the rule that the last release went by. The database notes that, since a crash can undo a deletion in `localStorage`.

**The cost.** A prediction comes one write to the disk after the call, which was not timed. A page can no longer import a player by filling `localStorage` once it has one, so `playerKey` gives the key for the option `key`.

**Tests.** [`storage.test.js`](../bindings/browser/test/storage.test.js) runs in Chromium, with outboxes that 01a52e50 wrote. `a_page_sends_each_stored_move_once_and_no_other` has three tabs with late and failing writes, on 300 seeds.

A busy machine later showed that a reload still lost moves whose write was waiting for a fold, since Chromium drops a closed page's queued transactions.
With another transaction held open, 12 of 12 reloads lost them. A page that closes now aborts its fold first. Another tab's fold can still delay the write, but such a move was never predicted.
