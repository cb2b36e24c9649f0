# 254. The two sides of a recovery never met

**How it showed.** In simulation the host left, a later guest played on alone, and the host came back and recovered. An hour later both were accepting events.

**The cause.** A live peer called nobody off its roster, and the host knew only those whom it had dismissed.

**The fix.** About every 300 rounds some member calls a lasting contact that is off the roster, and in a small world a former member. Lasting contacts alone did nothing for a world that lists none.

**The test.** The two tests `a_guest_hears_of_a_recovery…` in [`stories/overruled.rs`](../crates/core/tests/stories/overruled.rs).

**The cost.** A peer that is gone for good is dialled for as long as it is listed. Sides that have no present address of each other still do not meet.
