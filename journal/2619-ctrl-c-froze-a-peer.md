# Ctrl-C froze all calls of a Python peer

**Found by** an independent model that tested the fix of [2603](2603-ctrl-c-took-an-item.md) on real peers. A slow reader caught `KeyboardInterrupt` and read on. After some hundreds of those, no call was answered.

**The cause.** The reader added a callback to a read that had begun. An interrupt left that future's lock held, and the thread that settles all calls waited for it.

**The fix.** The callback is added before the read begins, so a future that was interrupted is never used.

**The test.** `test_a_reader_takes_no_lock_that_the_peers_answers_need`, which plants the interrupt.
