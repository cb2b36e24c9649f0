# 708. What the transport does not defend

[network.md](../docs/network.md#what-is-not-defended) admitted these. Three are open, with tests in [`net/tests/hostile.rs`](../crates/murmuration/src/net/tests/hostile.rs). No cure was tried.

| Fault | What a cure needs | Test |
|---|---|---|
| Whoever sees a knock can forge its refusal | A signature by the key that was dialled, since two worlds share no secret. Any stranger could then make a peer sign | `known_issue_whoever_sees_a_knock…` |
| Members on two hosts mislead a peer about its address | To test an address before taking it | `known_issue_members_on_two_hosts…` |
| Several keys use up the knocks at an honest host | A larger allowance, which lets the same keys aim the world at a bystander | `known_issue_several_keys…` |

**A limit.** Anyone on a player's network can pose as its router. Home routers offer UPnP, NAT-PMP and PCP with no authentication, so no client can tell the two apart.
