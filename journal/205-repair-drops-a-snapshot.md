# 205. A repair dropped a confirmed snapshot of a position that stood

**How it showed.** After `repair`, `snapshot()` gave none, and the next snapshot deleted the file (real peers, 4 of 4).

**Cause.** The note that listed it was in the part of the log that was cut.

**Fix.** A repair writes the list again, without the positions that were given up.

**Tests.** `a_repair_keeps_a_snapshot_of_a_position_that_stands`.

**Cost.** One more note for each repair.
