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

## Contacts, relays and ports in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### On one network

Hosts and their guests announce themselves by multicast DNS, over IPv4, and dial the peers of their world that they hear. So friends on a LAN find each other
again after every address has changed, with no internet, and a guest can share the host's router. A newcomer still needs a ticket.

Others on the network see that a peer is running, with its public key and port, but not its world. Nothing else that they send is kept. `--search-lan false` turns this off.

### What a world needs

- **A few peers that can be dialled**, such as a server or a player with a forwarded port. If the
  address that others dial is not the machine's own, give it with `--advertise` or `--public-name`.
- **At least two of them run with `--relay`**, if any player is behind NAT, so that no single one
  is needed. Start them before those players come. Without a relay, peers behind NAT cannot reach
  each other, and once they are many of the council the world holds.

A peer can join through any member's contact, including one behind NAT, taken once that member is live. It learns
its public address from the members that it dials. If that shows it to be behind NAT, it keeps a connection
to two of the roster's relays, and publishes the address and one relay as its contact.

| A contact | Means |
|---|---|
| `KEY@ADDRESS` | The peer can be dialled directly, as far as it can tell |
| `KEY@ADDRESS~ADDRESS` | The same, and it is a relay |
| `KEY@ADDRESS~RELAY` | It is behind NAT, and that relay reaches it |
| `KEY@ADDRESS~0.0.0.0:0` | It is behind NAT and has found no relay |
| `KEY@IP:9~RELAY` | Its router has random ports. Port 9 stands for one that is not known |

| One end | The other end | The link |
|---|---|---|
| Can be dialled | Anything | Direct |
| NAT that keeps ports | NAT that keeps ports | Starts on a relay, and is direct once both have knocked |
| NAT with random ports | Any NAT | Stays on a relay, unless both have IPv6. Gossip uses it for events only while the peer has fewer than eight direct links, and the peer looks for more of those |

Besides its 32 neighbours and its near sources, a peer in a large world keeps connections to five hubs, or up to 15 if it publishes much. A hub keeps them to the other hubs (up to 89), to the
feeders (32 to 67) and to the peers that chose it. They are dialled when the council is drawn, before it sits. Only peers that can be dialled become hubs or feeders, if there are enough.

Two players behind one router meet directly with `--search-lan true`, or if the router loops traffic back, and else at a relay. A network
that blocks UDP cannot play, and nor can one whose MTU is under 1,280 bytes on IPv6 or 1,260 on IPv4.

When a relay dies, its links move to another in about two seconds. When a peer's address changes, it
dials its links again and publishes a new contact. A restarted peer goes back to its port, its
relay and its player's contacts (kept in `DIR/address`), so contacts stay good even if the whole world restarts.

A router may go on forwarding a guest's packets to a host's old address on its own network. So a guest that has heard nothing for 5 s also knocks from a fresh port. If only that is answered, it uses that port for 200 s, while the router forgets the old flow.

If too many come back at new addresses, no new contact can be sealed. Peers that hold then give their
addresses to whomever they can reach, and gossip what they have heard. One address that still works is
enough: a member's, a recent leaver's, or any contact given with `--join`, even one that has no log yet. A large world needs
lasting contacts for that, since a peer tries only two members of the roster every few seconds.

### Port mapping and IPv6

Once members on the internet have shown a peer that it is behind NAT, it asks its router to forward its port, by PCP, NAT-PMP or UPnP.
Only a relay on a private network, such as a host, or a peer with a `--public-name` asks sooner: by UPnP, at its start and whenever its address changes. `--no-port-mapping` forbids both.
It asks for the port that it listens on, and takes another if that is refused. Old tickets may name either, so it keeps the last four in `DIR/ports` and goes on asking for them all.
The peer renews each lease while it runs, and lets it expire afterwards. If the router grants only permanent leases, such a peer takes one and closes the port when it stops. After a crash that port stays open until the peer's next stop.
By UPnP it follows only a machine on the local network, and only to that machine. An answer may take 64 KiB, and all of them together five seconds.

A granted port goes into the contact only if it is on the address that the members see, which rules out a router behind a carrier's NAT.
A firewall may still block it, so the contact keeps its relay until a member that the peer never sent to gets in. That proof lasts ten minutes,
since a router that restarts forgets its mappings.

A machine with a public IPv6 address listens on that too, unless `--listen` names one interface. Contacts do not carry it.
Two peers that meet on a relay exchange their IPv6 addresses there, and both knock, which opens both firewalls.
A peer with IPv6 alone must be given `--listen [::]:PORT`, and reaches only peers whose contacts are IPv6.

`sudo scripts/home-routers --forwarding upnp` tests this against miniupnpd, and `--forwarding pcp` and `--ipv6` the rest.

### Running a relay

`--relay-mbit-s` caps what it sends for others, keep-alives included (default 100), and one machine, whatever its keys, gets three eighths of
that at most, and a quarter toward any one other. In all it never carries more than it has measured its uplink to be. It takes about a thousand clients. `murmuration_relayed_bytes_total` in `/metrics`
counts what it has carried. Most clients cost it one small packet a second. One with random ports and no IPv6 has
its links to other homes relayed, in both directions. [The journal](42-home-routers.md) has
measurements; `sudo scripts/home-routers` repeats them.

Give a relay a fast line. In a world of up to 48, friends spare a relay whose line is slow: they drop the links that it would carry. If it is one of only two peers
that can be dialled, or the only one, it then hands each event to everyone, and all wait a little longer. Twenty simulated friends can thus play at two events a second through a host on 1 Mbit/s,
with a median of 1.3 s. Many more friends or events stall such a world.
