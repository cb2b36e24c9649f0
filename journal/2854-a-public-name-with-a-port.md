# 2854. A public name with a port spoiled a peer's tickets

**Found by** an independent model that tested the fix of [`roots`](2526-roots-of-another-founding.md), on a real daemon.

**How it showed.** With `--public-name HOST:PORT` or an IPv6 address, the peer's tickets were refused as mistyped, and `roots` failed there.

**Cause.** Only a ticket's reader checked the name.

**Fix.** The start makes the same check, and names the cause.

**Test.** `a_public_name_that_would_spoil…` in [`tickets.rs`](../crates/murmuration/tests/tickets.rs).
