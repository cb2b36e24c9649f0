# 419. One bad bit among empty rounds cost every earlier event

**How it showed.** A real lone host accepted five events and was then idle for two checkpoints. One bit was flipped in the segment between those. At the next start its readers got a `lost` gap over all five, although none was damaged.
Most of a quiet world's log is such rounds, and it may have no snapshot.

**The cause.** [Damage](204-damage-in-old-history.md) was set aside with all that preceded it.

**The fix.** If the position before the damage is that of the next checkpoint, only the segments between them are set aside. The retention leaves such holes too.
In a run by hand, two newcomers and a former member then got every event, also where a member had come and gone within the hole.

**The test.** `damage_in_a_stretch_with_no_event_costs_none` in [`log/tests/damage.rs`](../crates/murmuration/src/log/tests/damage.rs).

**The cost.** A start that finds damage reads the log once more. If the council changed within the hole, a peer that is behind it needs a root of trust to pass.
