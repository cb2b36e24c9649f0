# 341. A friend who could be dialled never got back in while one behind NAT played on

**How it showed.** With real NAT in network namespaces, a host that came back at a new address was still out after 120 s. Giving the other peer her new ticket did not help.

**The cause.** Only the one behind NAT can open the connection, and a peer asked its contacts only while it was stalled or had just started.

**The fix.** A member of a small world that is behind NAT, and hears no relay, keeps calling its contacts and former members. Any peer that is given other roots calls its contacts at once.

**The test.** `a_friend_behind_nat_calls_the_host_that_has_come_back`, `a_live_peer_calls_the_contacts_of_a_new_ticket` in [`stories/returning.rs`](../crates/core/tests/stories/returning.rs).

**The cost.** Such a peer sends a few datagrams every 3 s while its host is away.
