# 294. Keeping newcomers out

**How it showed.** In simulation, a guest sponsored 3,000 made-up followers and went. Fifteen minutes later one newcomer of five was live. And 128 keys that only sent heartbeats kept a newcomer out while they stayed.

**The cause.** A newcomer applied only through its neighbours, which were made up. Places for guests went to whoever came first.

**The fix.** A newcomer [turns to voters](291-followers-with-a-say.md), and [those evict the silent](293-guests-that-crash-together.md). When the places are full, it takes that of the oldest guest that is not on the roster, or else of a follower.
To spare young links was rejected on paper: more keys than places would then win every race.

**Tests.** `a_guest_that_has_gone_cannot_keep_newcomers_out_for_good`, and `one_holder_of_the_invite_cannot_take_every_place_for_newcomers`.

**The cost.** A crowded peer answers every stranger's heartbeat, where it ignored them.

## A member that stays

**How it showed.** In simulation, one guest added 16 made-up followers a round, where a voter evicts about two a second. Nothing bounded that but the roster's 2²⁰ places.

**The fix** ([`sponsors.rs`](../crates/chain/src/roster/sponsors.rs)). Without certificates, each follower is charged to its sponsor. All followers together may sponsor 512, and the voters divide 65,536 places evenly, with 16 to 16,384 each.
A newcomer applies where there is room. So no liar can use up an honest voter's share by what it publishes.

Anyone can also apply to an honest voter, and a plain limit would then keep players out. So once a share is three quarters full, each application makes four of its followers suspects, by lot. Those that run answer, and the silent are evicted as fast as others come.

A share for each follower was rejected on paper, since each made-up follower would bring one of its own.

**Tests.** `a_guest_that_stays_cannot_fill_the_roster_with_made_up_followers`, and in the roster's own tests `no_member_can_use_up_another_voters_share…` and `a_host_takes_ten_thousand_players_and_then_evicts…`.
Three older stories that need over 512 made-up followers now have a voter sponsor them.

**The cost.** A member takes 1 to 10 more bytes in a checkpoint. A host without certificates takes at most 16,384 guests, and past 12,288 each join has four of them say hello.

**What no design can cure.** Keys that each run a peer, and answer, are players as far as anyone can tell. Enough of them fill a world, as so many players would.

**Still open: made-up voters' hellos.** In a world that names no voters and needs no certificates, 400 made-up voters with two-faced hellos keep a restarted voter from publishing.
Until they are ready they look like newcomers, and the same player could seat them and stop the world. The test is `known_issue_a_crowd_of_made_up_voters_hellos…` in [`ghosts.rs`](../crates/core/tests/stories/ghosts.rs).

**Still open: false sources.** A peer that knows no running voter or contact has nobody to prefer to made-up followers that claim its rounds. In simulation, such a guest was live after 3.5 s with only a friend to serve it, and still replayed after a minute among 400 of them.
With a running contact, a stream of strangers cost it only 6 s. The test is `known_issue_false_sources…` in the same file.

What is still open has an expected failure, `known_issue_one_holder_of_the_invite_seats_enough_voters_to_stop_the_world`.
