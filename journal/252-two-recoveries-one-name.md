# 252. Two recoveries got one name

**How it showed.** In simulation both sides of a healed cut stayed live in "the same" history, with different events.

**The cause.** An earlier recovery had been dated ahead, so each of the next two was named one more than that.

**The fix.** Such a name also adds the owner's clock, in seconds. Milliseconds would put it decades ahead, where it would stand over every later recovery that had not heard of it. Two that are signed in one millisecond, or in one second after one that was dated ahead, still share a name (`known_issue_two_recoveries_that_are_signed_at_one_instant_share_a_name`); a [checksum](253-a-bookmark-in-other-events.md) then tells a reader.

**The test.** `two_recoveries_have_two_names…` in [`stories/overruled.rs`](../crates/core/tests/stories/overruled.rs).

**The cost.** Such a name is about three weeks further ahead, and is no date.
