# 292. A fifth that stays behind

**How it showed.** In simulation, one liar of four that understated its head, or one friend of three that heard nothing, stopped all publishing, while every peer said `live`.

**The cause.** A peer stamped no round that a fifth of its neighbours had not opened, not even for an accusation.

**The fix.** It may always stamp up to 16 rounds past the median head. **Tests:** the two `stop_all_publishing` stories, and the lab's cheat `understate_head`.

**The cost.** Neighbours that truly are far behind drop such parcels, and fetch them later.
