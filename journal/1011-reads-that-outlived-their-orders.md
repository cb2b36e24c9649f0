# 1011. Reads that outlived their orders

**Fixed.** No answer was wrong. Found by reading, and shown in simulation.

**How it showed.** Holders of the invite, with a new key every 20 ms, had a peer queue one read of its log for each key, while none was answered: 399 in 8 s, and no limit in sight.
On a real peer that queue is the disk thread's, where the game's readers wait too.

**Cause.** A server keeps 16 objects, and that was taken to bound its reads. But a full server drops an order of whoever has the most, and then the object that only that order wanted.
The read stays in the driver's queue. A key that adds an order for a loaded object, and repeats its first, has the most for a moment, so the next key takes its place. Rate limits are for each key, and keys cost nothing.

**Fix.** The server counts the reads that have not been answered, of snapshots too. With 128 it takes no order that needs another.

**Test.** `keys_that_take_each_others_places_cannot_queue_reads_without_end` in [`bounds.rs`](../crates/core/tests/stories/bounds.rs).

**Cost.** A server whose disk is 128 reads behind drops such orders, and their senders ask again or elsewhere. Many keys can still keep a server busy: see [false sources and rate limits](../docs/security.md#what-is-not-defended).
