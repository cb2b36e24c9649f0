# 1285. One acknowledgement kept a publisher's events out

**Fixed.** No answer was wrong, but a publisher's call was refused after its deadline, in a story of 66 peers.

**Cause.** A publisher stamps a parcel again unless two hubs acknowledge it, and gives the hubs up after four such failures in a row. But a single acknowledgement cleared that count. If its near hubs dropped each parcel and one of them
answered, it never turned to gossip. The count is now cleared only by a parcel that has all its answers.

**Found beside it, by reading.** After a forgery a hub sends its sum again, checked and so without the false vote. A hub that had yet to notice kept the larger, unchecked one, and then dropped that, so it had neither. A checked sum now replaces an unchecked one.
A false vote at every hub cost a call 47 to 70 ms even before this, so the loss did not show in a whole world.

**Tests.** `lying_hubs::one_acknowledgement…`, which fails without the fix; `lying_hubs::a_false_vote…`; and `a_hubs_checked_sum_replaces…`.

**Open.** A hub is doubted if a *name* that it reported never comes, so a false *hash* for a true name goes unpunished. Among 66 peers, calls took 293 ms with no liar, and 322 with one that reported a name of no parcel.
They took 653 ms if it misreported its own parcel, and 666 if it listed a false version of an honest one 26 times, which outvotes the true reports. Nearly every round was then contested.
Judging by the hash would let a publisher with two versions have honest hubs doubted, and was not tried. The test is `known_issue_a_hub_that_reports_a_false_version…`.
