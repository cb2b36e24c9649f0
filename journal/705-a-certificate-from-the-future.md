# 705. A certificate that is signed on a clock far ahead expires all others

**Open.** `known_issue_a_certificate_that_was_signed_on_a_clock_far_ahead_expires_all_others` in [`stories/owner.rs`](../crates/core/tests/stories/owner.rs) shows it.

**Cause.** The ledger's date jumps to any later date that the owner has signed. From the order alone, a clock that is a year ahead looks just like a world that has stood still for a year, in which the others must expire.

**Cures that were weighed, and not tried.** Waiting for a second signature does not help, since the same clock makes it. A peer could refuse a certificate that is ahead of its own wall clock, but then a player's wrong clock locks that player out,
and a cheater would use the certificate all the same. A cure needs the seats' wall clocks in the order, or a command by which the owner sets the date back.
