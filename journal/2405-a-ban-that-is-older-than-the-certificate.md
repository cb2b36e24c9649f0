# 2405. A confirmed ban did nothing

**How it showed.** An independent model that checked the remaining promises found it, on real daemons. The player's certificate was signed on a clock that was an hour or a year ahead. `world ban` succeeded, and the player kept its seat.

**Cause.** A ban voids certificates up to its own date, and success meant only that it was sealed.

**Fix.** A peer refuses a ban that would leave the player in, before it publishes that and again once it is sealed. The refusal has the certificate's date, and the command and `Node::ban` sign through it.
For players who are away, ledger version 2 remembers the 64 certificates with the latest dates. The ban of the only voter is refused too.
Having the ledger void whatever certificate a member holds was not built: anyone with an old, unused ban could then undo a later certificate.

**Tests.** `a_ban_is_refused_until…` and `the_only_voter_cannot_be_banned` in [`dates.rs`](../crates/core/tests/stories/dates.rs).

**Cost.** Such a ban can be lifted only once that date has come. A certificate that is dated ahead and was never shown cannot be told from a later one.

**Attacks.** An independent model that tested these fixes on real daemons found two faults in the first version. It remembered only one latest date, so one player's wrong certificate made every absent player's ban last until then. And a ban whose player became the last voter while it waited was refused, and sealed all the same. It is now dropped (`nor_is_a_ban_sealed…`).
An absent player's date also counted only if the peer's clock showed it to be ahead, so a ban from a slow clock still did nothing (`so_is_one_that_is_signed…`).
