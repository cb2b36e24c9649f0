# 291. Followers with a say

**How it showed.** One guest's heartbeats stopped a world with named voters, made its time race, or kept the guest's own revocation out. A guest that could send but not receive did it by accident. This was simulated, and seen with real peers.

**The cause.** A peer took its clock, the world's head, the rounds that it may stamp and warnings of floods from all its neighbours, though the bound on liars covers only voters.

**The fix.** Voters go by voters, and in a full mesh so does everyone. By reading, a first cure left a way round: three guests that said they were ahead could make a voter take a private sample, of guests. A voter now samples voters.
Among over 48 members a few voters cannot keep links to all, so a follower turns to eight of them only for 30 s after any trouble. [security.md](109-one-member-against-all.md#what-a-follower-has-a-say-in) lists each figure.

**Tests.** `stories/heartbeats.rs`, the first half of `stories/guests.rs`, and `hostile_transport/guest.rs` with real peers.

**The cost.** Each newcomer to a large world with few voters dials them.
