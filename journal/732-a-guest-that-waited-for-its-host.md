# 732. A guest waited for ever for a host that had quit

A bug of the fix of [622](622-a-timeout-that-turned-into-belief.md). **Fixed.**

**How it showed.** On real peers a guest left, and then the host. A third friend played on. The guest was started again, and was not back after 60 s.

**Cause.** 622 spares a member whose only lasting contact is the founder. But a world file that comes from a ticket names the *owner* as the founder, so that no guest can found with it. So the exception held for no real guest. Its story had given the founder's own key.

**Fix.** With such a file, a lone lasting contact is taken to be the host.

**Test.** `a_guest_that_left_comes_back_with_no_new_ticket_after_the_host_has_gone` in [`tickets.rs`](../crates/murmuration/tests/tickets.rs).

**Cost.** A guest cannot tell a host from a single lasting contact that the owner has listed, so it does not wait for that either. An owner who wants guests to wait lists more than one.
