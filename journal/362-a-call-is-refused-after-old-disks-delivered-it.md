# 362. A call is refused after old disks had delivered it

**How it showed.** The fuzzer's seed 729076. A peer published and was cut off. The other two delivered its event, and came back with old disks. The three sealed the round again without it, and the publisher refused the call.

**Cause.** A refusal rests on there being one history. A whole quorum had forgotten, so there were two.

**Fix.** A proof with doubtful or blank votes may be of seats that have sealed its round before. Calls that are in flight when one is delivered can no longer be refused, as after a recovery. They are stamped again, or end as unknown.

We did not try to remember the heads that neighbours had claimed: a liar could then hold a seat for ever.

**Test.** `old_copies::a_call_is_not_refused_once_seats…`. Its first form passed without the fix, since the peer stamped the call again before it expired.

**Cost.** After a reboot of seats, a call that was in flight may time out where it was refused.

**What is left.** The event's first position is lost ([363](363-every-disk-that-had-an-event-goes-back.md)). A council of over 64 does not look, and a world with `rollbacks` set has no doubtful votes. Those can still refuse such a call beyond its bound.
