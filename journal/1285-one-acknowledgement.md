# 1285. One acknowledgement kept a publisher's events out

**Fixed.** No answer was wrong, but a publisher's call was refused after its deadline, in a story of 66 peers.

**Cause.** A publisher stamps a parcel again unless two hubs acknowledge it, and gives the hubs up after four such failures in a row. But a single acknowledgement cleared that count. If its near hubs dropped each parcel and one of them
answered, it never turned to gossip. The count is now cleared only by a parcel that has all its answers.

**Found beside it, by reading.** After a forgery a hub sends its sum again, checked and so without the false vote. A hub that had yet to notice kept the larger, unchecked one, and then dropped that, so it had neither. A checked sum now replaces an unchecked one.
A false vote at every hub cost a call 47 to 70 ms even before this, so the loss did not show in a whole world.

**Tests.** `lying_hubs::one_acknowledgement…`, which fails without the fix; `lying_hubs::a_false_vote…`; and `a_hubs_checked_sum_replaces…`.
