# 8315. One missing checkpoint hid all history before the last 1,024

**Found by** an independent model that tested the core.

**How it showed.** An archive was away for 1,050 checkpoints, which nobody kept. A new archive that was linked to it got `lost` for the six stretches that it served from before that.

**Cause.** A ledger names its last 1,024 checkpoints. For earlier ones a search fetched the oldest of those, which names 1,024 more. If nobody had that one checkpoint, it gave up all before it.

**Fix, in part.** It then asks its sources for their next checkpoints, and takes the list of the earliest one that it can check. That crosses any hole of under 1,024 checkpoints. A test would need a gigabyte of rounds, so the default tests have none.

**What is left.** The case that was reported stays. No checkpoint that anybody has names one before such a hole, so nothing can prove those stretches. Their certificates would not do, since an ended council can sign any old round. A cure needs a ledger that commits to every checkpoint, as by a Merkle root, and peers that keep the paths.
