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

That left 5.3%, mostly in heartbeats and in parcels that were fetched over the links that made up the number.
The next steps were tried with `sim scenarios/home-routers.toml --peers 300 --seconds 15 --seed 811`, on that one seed:

| Change | Relays' share | p99 (ms) | Worst peer's p99 |
|---|---|---|---|
| None | 5.3% | 815 | 1,152 |
| Heartbeats at the idle pace on all relayed links | 4.0% | 810 | 1,198 |
| That, and making up only four links, not eight | 1.7% | **1,379** | 1,451 |
| That, and the search for near peers tries only direct ones | 1.4% | 894 | 1,278 |
| That, and a peer with under eight direct links tries random ones | 1.6% | 823 | **2,954** |
| The same with eight links again, and no random pushes of proofs over relays | 1.5% | 812 | 1,213 |

So a peer keeps eight links and looks for direct ones. Sparing relays the proofs saved about 0.1%, and was left out. Probes of the uplink also stay off
relayed links, where they measured the relay's line. Repair and hedging still ask all neighbours, relayed or not.

Slow heartbeats on *all* relayed links were a mistake, which showed only at 1,000 peers (seed 9101): the worst peer's p99 was 2,519 ms, and 1,358 once sources and listeners kept the full pace.

Hubs and trees came after those runs. With them, at `--peers 1000 --seconds 20`:

| | Seed | Relays' share | p99 (ms) | `skyreach`'s p99 |
|---|---|---|---|---|
| As they came | 9102 | 1.6% | 899, and 2,713 at the worst peer | 658 |
| Relays, which can be dialled, may be hubs too | 9102 | 2.3% | 701 | 658 |
| And a parent behind a relay must be a round better | 9102 | **1.1%** | **721** | 658 |
| The same on a fresh seed | 9103 | **1.1%** | **686** | 669 |

Both aims are met at that size. The scenario was not run at 10,000 peers.

## Stuck worlds in homes

Four batches of `fuzz --max-peers 40` were run as the code changed. None broke a promise within the bound. Only the last had hubs and trees.

| `--from`, `--seeds` | Worlds | Stuck |
|---|---|---|
| 81080000, 1500 | 1,374 | 3 |
| 82080000, 2200 | 2,009 | 4 |
| 83080000, 2400 | 2,190 | 8 |
| 84080000, 700 | 640 | 1 |

Five of those 16 are still stuck. 82080290 and, by their looks, 83081211 and 83081423 have the slow relay that is told of below. In 83081243 all 20 disks were rolled back, and it was not traced.
In 84080136 three newcomers lack a majority of their contacts, and the lab's restart does not get them in.

**A hold that renewed itself** (77000905, 82082029). After a stall a peer holds until the rounds that were open are sealed. Any second without progress moved that
goal on, even if the wait was its only reason to hold. On long lines every batch of empty rounds takes over a second, so a third of the peers held for ever in a world that was
sealing. `scenarios/regressions/slow-and-quiet.toml` is stuck on 4 seeds of 12 without the fix. With 300 ms of delay on each line in place of 200, 2 of 12 are still stuck, for a cause that was not traced. [None of 100 is now](2750-five-stuck-seeds.md).

**An invitation that leads nowhere** (81081036, 81081245, 81081335). Each of a newcomer's running contacts was behind NAT, and seemed to name a relay that had since gone, or none yet.
Excusing that in the fuzzer was tried and undone. [Lasting contacts](101-finding-the-world.md) came at the same time, and all three seeds recover with them.
A peer whose relay was silent for 4.5 s also took another and never went back, which killed its invitations. It now keeps asking the relay that its contact last named, for 30 s.

**Too few contacts to believe** (seven seeds, such as 83080141). With no lasting contacts, a newcomer believes only a majority of all that it was given, and the fuzzer gives it mostly stale ones.
Here the test asked for what the rule forbids. It now does what the peer's status says, and restarts it with the contacts that run. The peer must still join in the same time.

**A relay on a slow line. This is open.** In a small council every seat sends its votes to every other. With half the peers behind random ports, a relay
with 1.3 Mbit/s is offered about 4, and the world crawls. Giving such worlds a second relay in the fuzzer was tried and undone, since a few friends with one dialable line are a real case.
These were tried on the scenario of seed 77090474, with `fuzz --scenario FILE --from 100`:

| Change | Stuck |
|---|---|
| None | 11 of 30 |
| Slow heartbeats, no probes through relays, and the end of the renewed hold | 1 of 40 with all relayed links slow. It was not measured as kept, and with hubs and trees 77090474 itself is stuck again |
| Slow heartbeats and no probes, without the last | 5 of 40, and 7 of 40 on a later core |
| Those two, and a seat with random ports votes through one that it reaches directly | 0 or 1 of 40 |

The last took five special cases in the choice of collectors, and did nothing for the scenario of seed 82080290 (10 of 12 stuck, against 8), so it was not kept. Nor did it help there to name
the home that loses fewer keep-alives (14 of 24, as without), probably because links that have a connection stay on it.
What is missing is that a relay offers no more than its line was measured to carry, and that links move when it refuses.
