# A power cut can lose the last move

**Who found it.** A model that listed the known faults, and another that showed it on real disks.

**How it showed.** With the outbox's sync delayed, 18 power cuts lost 734 moves that had not been sent.

**The cause.** The call returns before the sync, so that a frame never waits for the disk.

**The fix.** The call syncs the file itself, and the thread that did so is gone. If the sync fails, the call fails and its entry is cut off again. Notes of outcomes are synced with the next move, since to lose one only repeats an outcome.

**A failed cure** was a `flush` for the game to call, which left the default unsafe. It was never released, and is removed.

**The cost.** On a busy virtual disk, 500 appends of 40 bytes took a median of 0.007 ms, and their syncs 0.24 ms, with 2.1 ms at worst. That holds one player to about 4,000 moves a second there, and can stall a frame on a slower disk.

**The test** is `a_power_cut_just_after_the_call_loses_no_move`.

## In a page

A browser writes `localStorage` seconds after `setItem` has returned. So each change of the outbox now also starts a synced write of a copy to IndexedDB. Either can be the later one, since a crash loses the end of the first, and a reload can abort the second. Both have a stamp, and a visit takes the later. The cost is a second write of the whole outbox, with one under way at a time.

**Tests,** in Chromium: "a move that was not sent outlasts a crash of the browser, one write to the disk later" and "a reload keeps a move that the outbox's copy lacks".

**Still open.** A crash before that one write has ended loses the move. A move's call is synchronous, and a page's main thread has no storage that is durable within a call. A worker has, but to wait for it takes shared memory, which only a page with cross-origin isolation gets. The test is "known_issue: a move that was not sent outlasts a crash of the browser before the disk has answered".
