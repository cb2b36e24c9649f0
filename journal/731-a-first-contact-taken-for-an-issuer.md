# 731. A peer that had lost its log took its first contact for a ticket's issuer

A hole in the fix of [622](622-a-timeout-that-turned-into-belief.md). **Fixed.**

**How it showed.** In simulation a follower lost its log, and its honest witnesses were out of reach for 10 s. It delivered a history that the founder had made up.

**Cause.** `way-back` gives such a peer a checkpoint and some members, which looks like a ticket. The first of them then became a panel by itself, although nobody had chosen to trust it. It is often the founder.

**Fix.** A checkpoint that the peer noted itself has no issuer.

**Test.** `a_guest_that_has_lost_its_log_does_not_take_its_first_contact_for_an_issuer` in [`old_councils.rs`](../crates/core/tests/stories/old_councils.rs).

**Cost.** Such a follower needs most of its lasting contacts, or most of the members that it noted, or a ticket.
