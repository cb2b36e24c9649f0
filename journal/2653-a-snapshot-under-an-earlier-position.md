# A client got a snapshot under an earlier position

**Found by** an independent model that tested clients and the game layer.

**How it showed.** On a line of 400 kbit/s with two honest gateways, about half of the joins gave the snapshot of position 20 as that of position 0, and then events 1 to 20 again.

**The cause.** The client handed a snapshot out once it had all its parts, with the place that its replay had reached. It asks for parts only after the replay has passed the seal. But a change of gateways starts the replay afresh and keeps the download, whose last parts still come.

**The fix.** The present replay must have passed the seal too.

**The test** is `a_snapshot_that_comes_slowly_is_handed_out_at_its_own_position`, in `crates/client/tests/stories`.
