# 820. Three more ways to take a mere contact for a ticket's issuer

Holes in the fix of [731](731-a-first-contact-taken-for-an-issuer.md). **Fixed.**

**How it showed.** In simulation, as in 731: a follower's honest witnesses were out of reach for 10 s, and it delivered a history that the founder had made up.

| The follower | Why its first contact became a panel by itself |
|---|---|
| Came back with a ticket that it had issued | A peer drops itself from its contacts, so the second moved up |
| Had lost its log, and had a world file from before the founding | The core was told of `way-back` only together with the founding |
| Had lost its log, and was then given a checkpoint but no contact | Only the checkpoint showed that the contacts were from `way-back` |

**Fix.** A peer remembers whether it is its own first contact, and whether its contacts are the ones that it noted. In both cases it has no issuer, until it is given other contacts or a ticket.

**A cure that was dropped.** To give a peer that has lost its log no issuer unless it has a ticket. Then `--trust` with a first contact would no longer help it.

**Tests.** `nor_does_it_with_an_early_world_file…`, `a_guest_that_comes_back_with_its_own_ticket…` and `a_guest_that_has_lost_its_log_believes…` in [`old_councils.rs`](../crates/core/tests/stories/old_councils.rs).

**Cost.** Such a peer needs most of its lasting contacts, most of its contacts, or another member's ticket.
