# 2850. A ban or an expiry in its own log kept a peer from starting

**Found by** an independent model that tested the core, on real daemons. The last case is from [2314](2314-a-banned-peer-ran-on.md).

**How it showed.**

- A wrong clock expired a member, and the owner then took the date back. The member could not start, even with a new certificate.
- One of two voters was banned, and the other lost power before it had synced their last round. The world waited for the banned one, which would not start.
- A recovery gave up a ban, and its player could not start to hear of that.

**Cause.** A start judged the peer by the end of its own log, which is old news by then.

**Fix.** A start fails only for a certificate that is missing, forged or another player's. A peer whose log bars it listens first, and gives out its rounds. It stops as soon as anyone turns it away, or else after 10 s, unless it has heard of a recovery that overrules its log.
An expiry counts there only if the peer's own clock agrees.

**Tests.** `a_member_that_a_wrong_date_expired…` in [`dates.rs`](../crates/core/tests/stories/dates.rs), and `a_ban_that_a_recovery_gave_up…` in [`repairs.rs`](../crates/cli/tests/daemon/repairs.rs).

**Cost.** Such a peer's `barred` comes from `live` and not from the start, as it always did for a player that was banned while away. With nobody in reach it takes 10 s.
