# 3040. A barred voter quits with its seat

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** A host banned its only guest, and the network was out for 15 s just then. The guest's daemon exited, and the world held until someone started it again. An expired certificate did the same.

**Cause.** A barred peer began an ordinary leave, which gives up after 10 s with no sealed round, since a player is waiting for it. Here nobody was. The driver then reported only the ban, and not that the seat was still needed.

**Fix.** A leave that no player has asked for does not time out while the seat is needed, and the status says why the peer runs on.
It does end once a member turns the peer away and no round is delivered after that: links close 64 rounds or more after a ban, so the world has gone on without that seat.
Any member's word counts for that. With only its contacts' word, a founder that was cut off just after its ban would run for ever.
A barred peer that is told to leave gives up as before, and now answers `StillNeeded` if it has a seat.

**A fault of the first cure.** Any datagram made the peer forget that it had been turned away. An independent model that tested this fix on real daemons found that two banned voters who heard each other ran on for 45 to 85 s.

**Cost.** If the others never come back, the barred peer runs until it is told to stop. A modified peer that turns it away during a stall can still make it go with its seat.

**Tests.** `a_banned_voter_stays_for_as_long_as_its_seat_is_needed`, `it_stops_when_it_is_told_to…` and `two_banned_voters…` in [`owner.rs`](../crates/cli/tests/daemon/owner.rs), on real daemons.
