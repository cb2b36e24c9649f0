# 364. One heartbeat holds a lone seat

**How it showed.** One packet from anyone with the invite, just after a start, left a host or the last friend out `holding` for as long as it ran.

**Cause.** A restarted lone seat took the highest head that anyone had claimed as a sign that its disk was old, and never forgot it.

**Fix.** It asks the claimant for that round's proof. One with its own signature makes it hold for good, and marks its log as a copy. A claim with no such proof holds the only named voter for 10 s, and any other lone seat until a minute after it was last made.

The first form banned whoever sent a proof that was not the seat's own. The fuzzer's seed 900172 showed that this can be a true proof of another lone seat's, and the two then never sealed a round together. Now only a named voter bans.

**Tests.** `guests::one_heartbeat_cannot_keep…`, `guests::the_last_friend_holds_for_good…`, and `old_copies::an_old_disk_that_was_the_only_seat…`.

**Cost.** Friends who are truly ahead in a later council, and no longer retain the old disk's next round, hold it only while they stay in reach and for a minute more. That could lose events, and [450](450-an-old-disk-outwaits-its-friends.md) took it back.

**Open.** A peer that keeps lying holds a lone seat that is not the only named voter: `guests::known_issue_a_peer_that_keeps_lying_about_its_head_keeps_the_last_friend_holding`. Those true friends have nothing more to show than the liar, so a limit on that wait would lose their events. [450](450-an-old-disk-outwaits-its-friends.md) tried one.
