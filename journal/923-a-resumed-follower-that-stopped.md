# 923. A resumed follower took its own old parcel for a fork

A fault of [860](860-rounds-that-were-sealed-anew.md), never released. **Fixed.** All of this is simulated.

**How it showed.** A follower's machine was copied with its memory. The follower published, and the owner later recovered the world. The copy was resumed, and stopped for good as `diverged` while it replayed the true history.

**Cause.** A peer that knows of a later recovery stops at a round with a parcel that it has made since. It went by the parcel's author. A resumed machine knows its fence, and yet finds parcels of its key past that.

**Fix.** It goes by the hashes of the parcels that this run has in flight.

**Test.** `a_follower_with_its_old_memory_is_not_stopped_by_a_later_recovery` in [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs). It fails without the fix.

**Cost.** A parcel whose calls were given up does not stop a fork. The next one does.
