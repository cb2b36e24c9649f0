# 294. Keeping newcomers out

**How it showed.** In simulation, a guest sponsored 3,000 made-up followers and went. Fifteen minutes later one newcomer of five was live. And 128 keys that only sent heartbeats kept a newcomer out while they stayed.

**The cause.** A newcomer applied only through its neighbours, which were made up. Places for guests went to whoever came first.

**The fix.** A newcomer [turns to voters](291-followers-with-a-say.md), and [those evict the silent](293-guests-that-crash-together.md). When the places are full, it takes that of the oldest guest that is not on the roster, or else of a follower.
To spare young links was rejected on paper: more keys than places would then win every race.

**Tests.** `a_guest_that_has_gone_cannot_keep_newcomers_out_for_good`, and `one_holder_of_the_invite_cannot_take_every_place_for_newcomers`.

**The cost.** A crowded peer answers every stranger's heartbeat, where it ignored them.

**Still open:** a member that stays can add followers faster than voters evict them (`known_issue_a_guest_that_stays_adds_followers_faster_than_they_are_evicted`). Without certificates, any limit on joins would keep true newcomers out too.
