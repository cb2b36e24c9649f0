# No hidden server

[Journal 83](83-homes.md) found that relays for NAT carried 17.6% of all bytes in `home-routers`. A world that needs a tenth of its players to
give away 11 Mbit/s each has servers, whatever they are called. The aim was 2% of all bytes, and a p99 within 15% of `skyreach`'s.

Only one kind of link stays on a relay: both ends are behind NAT, and at least one router shows each far end another port.
There are three ways to have fewer bytes on such links, and all three were built.

## Asking the router for a port

The library is `portmapper`, which speaks PCP, NAT-PMP and UPnP and renews its leases. It is not small: the peer's dependencies grew
from 87 crates to 196 (`cargo tree -p murmuration-peer -e normal`). All pass `scripts/check dependencies`. Writing the three protocols ourselves was not tried.

A router's word is not enough. One behind a carrier's NAT grants an address that nobody can reach, and a firewall on the machine may
block a port that the router forwards. So a granted port is published only if it is on the address that the [witnesses](107-knocks-and-witnesses.md) see,
and the contact keeps its relay until a member that the peer never sent to has got in.

## IPv6

Homes with IPv6 have a firewall and no NAT, so two knocks open them. The address could have gone into every contact, at 18 bytes a member in
every roster and a sealed change each time that a privacy address turns over. It goes into the knock and its answer through the relay instead, so only
the links that need it pay.

**Real peers behind real NAT,** with miniupnpd 2.3.1 on every second router: `scripts/home-routers --peers 20 --rate 100 --seconds 30`, one run each.
None had a violation, a miss or a wrong contact.

| Option | The relays' share of all bytes | p99 (ms) |
|---|---|---|
| None | 20.6% | 221 |
| `--forwarding upnp` | 5.0% | 135 |
| `--forwarding pcp` | 5.3% | 152 |
| `--ipv6` | 0.03% | 154 |

NAT-PMP alone was not tested, since miniupnpd turns it on only together with PCP. Nor was any router that is sold.

## Keeping off the links that stay on a relay

The simulator's routers grant no ports and have no IPv6, and `home-routers` was left so: it is the worst case.
A contact now says that its router has random ports, so the core can tell from two contacts that a link will be relayed.
Gossip uses such links only while it has too few direct ones.

With `sim scenarios/home-routers.toml --peers 400 --seconds 20 --seed 811`, relays carry 6.2% of all bytes, and p99 is 835 ms against 751 for `skyreach`.
So the aim for latency is met, and the one for bytes is not.

## Invitations that name a relay

A peer whose relay was silent for 4.5 s took another and never went back, so every invitation that it had given out was dead
although the relay had returned. It now keeps asking the relay that its contact last named, for 30 s.
