# 705. A certificate that is signed on a clock far ahead expires all others

**Fixed where the member that would publish it is honest and has a right clock.**

**Cause.** The ledger's date jumps to any later date that the owner has signed. From the order alone, a clock that is a year ahead looks just like a world that has stood still for a year, in which the others must expire.

**Fix.** The driver tells the core what its wall clock reads. A peer publishes no application, renewal, revocation or recovery whose certificate or date is over a day ahead of both that clock and the world's date, and its status or its answer says why.
The ledger's rule is unchanged, so old logs replay as before, and no clock decides what a sealed round means. A clock that is over a day behind the world's date is ignored, so one that was reset to 1970 keeps nobody out.

**Tests.** `a_certificate_that_was_signed_on_a_clock_far_ahead…` and `nor_does_such_a_renewal…` in [`stories/owner.rs`](../crates/core/tests/stories/owner.rs), and `a_revocation_from_next_year_is_refused` with a real peer.

**Cost.** A member whose clock is days behind, in a world whose date is as old, sponsors no newcomer with a fresh certificate. The newcomer asks another neighbour, if there is one. Such a member does not renew its own either.

**The newcomer was not told why.** Only the sponsor's status said so, and no message carries a refusal. But a sponsor can refuse only a certificate that is over a day ahead of the world's date, which the newcomer knows.
While it waits for its place with such a one, its `reason` now says to check the members' clocks if the wait lasts. The first newcomer to a world that has stood still for days also reads that, for the moment that its join takes.
The test is `a_newcomer_is_told_that_the_clocks_of_its_sponsors_may_be_behind`.

**Open.** The owner's own peer usually has the same wrong clock, and a liar checks nothing: `known_issue_a_member_that_shares_the_owners_wrong_clock…`.
Waiting for a second signature does not help, since the same clock makes it. A cure needs the seats' wall clocks in the order, or a command by which the owner sets the date back. Both change the ledger, and neither was built.
