# 708. What the transport does not defend

[network.md](../docs/security.md#what-is-not-defended) admitted these.

| Fault | Now | What is left |
|---|---|---|
| Whoever sees a knock can forge its refusal | [880](880-a-forged-refusal.md) | The contact's answers must be kept away too |
| Members on two hosts mislead a peer about its address | [881](881-liars-take-a-public-address.md) | A peer is reached through a relay |
| Several keys use up the knocks at an honest host | [882](882-old-keys-use-up-a-hosts-knocks.md) | It takes ever new keys |

**A limit.** Anyone on a player's network can pose as its router. Home routers offer UPnP, NAT-PMP and PCP with no authentication, so no client can tell the two apart.
