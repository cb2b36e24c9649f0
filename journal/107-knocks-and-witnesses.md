# 107. Knocks and witnesses

**The problem.** The transport kept strangers out, and believed any member. An audit attacked real peers over loopback, and measured:

| Attack by one member | Result |
|---|---|
| Name itself as a relay, and give each client a false address | All 10 peers gave out a bystander's address for good |
| Name a bystander in its contact | Half of a world of 91 dialled it, at 61 to 65 times the attacker's upload |
| Replay first packets with good passes, at 20 Mbit/s | A daemon's whole core |
| Never acknowledge a relay's packets; ask it `WhereAmI` at full speed | 0.5 to 0.9 MB/s more memory; 35 Mbit/s sent under a cap of 1 |
| Hang up twice with the code for "revoked" | A lone peer stopped |

## Options

The losers were rejected on paper, and not built.

| Question | Option | Verdict |
|---|---|---|
| Who says where a peer is? | Two relays that agree | One member can run two relays, and a world may have none |
| | A STUN server | A third party's server, which the project promises to do without |
| | **Most of its working connections, with two votes at least** | Chosen. A relay is no longer special, and `WhereAmI` is deleted |
| What does an unproved address get? | QUIC's first packet, with a back-off | 1,200 bytes each time, and the replayed pass remains |
| | QUIC's own Retry | Proves the dialler's address, but only after those 1,200 bytes have gone to the bystander |
| | **A knock of 56 bytes, whose answer holds the pass and the address seen** | Chosen. One exchange answers all three attacks |
| What is the back-off counted by? | The address and port | The attacker names another port |
| | The host alone | One member that names an honest host locks everyone out of it |
| | **Each key at a host, and the host with a larger allowance** | Chosen |

## What it costs

Every dial takes one more round trip. The simulator charges it: a first call over a link of 100 ms is answered after 318 ms, where it took 218.
A link that has once answered is knocked at twice a second, so a cut heals as soon as it did.

The extra round trip changes every simulated run, and two of the lab's tests then failed on their fixed seed. Both fail without knocks too, on other seeds.
Their seeds and limits were left alone, since the faults are in the spread of events:

| Test | With knocks, seed 1 | Without knocks |
|---|---|---|
| `a_tenth_that_cheat_in_every_way…` | 93.6% of calls unrefused, where 99% must be | Seed 16: 98.99%, and a hung call |
| `honest_publishers_that_swamp_the_world…` | 66 hung calls | Seed 4: 164 hung calls |

## Each test fails with its fix off

`cargo test -p murmuration-peer --features lab hostile`, with one fix switched off at a time. These run the real QUIC in virtual time.

| Switched off | Without it | With it |
|---|---|---|
| The back-off | 241, 240 and 240 knocks in three minutes | At most 12, 2 and 1 |
| The majority of witnesses | One liar moves the contact | It does not |
| The check of private addresses | They are dialled from the internet | They are not |
| The limit on handshakes | More than 128 a second from one host | 128 |
| Keep-alives within the cap | 1.2 MB/s under a cap of 125 KB/s | Under the cap |
| Closing a backlogged connection | It stays open | Closed after 3 s |

The four attacks on whole peers over loopback, in `tests/hostile_transport`, each failed with their fix off too.

[network.md](../docs/security.md#what-is-not-defended) lists what a member can still do.

## The rules in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### Who gets a connection

1. A dial starts with a *knock* of 56 bytes, which takes the invite to make and is good for one peer's key,
   or for relays. The answer holds a *pass*, which is good for five seconds and only from where the knock came.
   Any other packet gets a refusal or a reset no larger than itself, or nothing. No handshake starts and nothing is kept.
   One host may start 128 handshakes a second and all hosts 512, of which half are kept for hosts that have had none.
2. In the TLS 1.3 handshake each side shows a *badge*, which binds its key to the invite, and proves
   that it holds that key. A dialler also checks that this is the key that it meant to reach.
3. In a world that requires certificates, each side shows its own.

Knocks and badges also cover the world's settings and the protocol's version, so a peer with another
world file or version is refused at once. A refusal proves nothing, so the knocks go on, and a newcomer stops with an error only once
each of its contacts has refused it for 3 s and not answered. A peer that is refused also knocks as the next version and the last two.
If one of those is answered, it logs both versions, and its status names them until it is live, or has a link with each peer that answered so.

A relay carries packets that are encrypted between the two ends. It sees who talks to whom and
how much, and can read and forge nothing.

A peer stops because others say that it is banned, or that its certificate is bad, only if a lasting contact or a contact
given for this start says so for ten seconds, and nobody else speaks to it. Otherwise it goes on trying, and its status says who turns it away and why.

### Whose word a peer takes

**Its own address** is what most of its working connections say, with at least two votes. Each key has one vote,
and so has each machine but its own. A contact that the player gave has two, so a world of two works, and three others overrule it. So has a world's only lasting contact, at a peer that was given no other.
A member that has dialled the peer counts against any change. A relay has no more say than any other member.
If the peer's own address is public and any witness has seen it there, its contact keeps that address. The others can then only make it take a relay as well.

**Its relays.** A peer that can be dialled takes none. A peer behind NAT fills its two places with the relays
in its player's contacts, and then at random from those that members' contacts name, one for each member.
An offer never displaces a relay that answers, and a relay is named in a contact only once it has answered.
One that is silent, and that nobody names, is forgotten after 30 seconds unless the player gave it.

**Others' addresses** are hearsay, wherever they come from, so an address that has not answered gets nothing but knocks:

| At | Knocks from each peer, at most |
|---|---|
| One host, for one key, at any ports | 12 in the first minute and 22 in an hour: each pause is half as long again as the last |
| One host that has never answered, for all keys together | 45 in the first minute and about 75 in an hour |
| A contact that the player gave, or a lasting contact | As for one key, but the pauses grow an eighth as fast |
| A member of a world of up to 48, one of the last eight who left it, or one of up to nine voters, while the world holds | One more a second, and one through its relay |
| One of those last eight, while the world is live | The same. But only one voter keeps calling, for 2 s in every 3 |
| An address where that key has answered before | Two a second, while the peer has something to send there |

A player who has left a small world thus gets 5 to 10 MB of knocks a day, until eight more have left. They let a recovery at its folder find the survivors.

A key's first knock may take its host's next turn early. A host is an IPv4 address or an IPv6 /56. Multicast, broadcast and reserved addresses are never dialled. A private,
link-local or loopback address is dialled only if the player or the world file gave a contact of that kind, or a member has connected
from one, or the peer's own contact is of that kind and its player gave no public one.

### What is not defended

The page on security has what members can do besides.

- Someone who can watch a member's traffic can copy a knock, and so start a handshake that cannot
  finish. At most 256 unfinished handshakes are kept, for five seconds, and the oldest makes way.
  They can also forge a refusal, which stops a newcomer if none of its contacts gets an answer through for 3 s.
- A peer holds up to 2,048 connections. Beyond that a dial takes the place of one from the host that has the most, so
  keeping others out takes members on 2,048 hosts, or on 1,024 at a relay. All who come through one relay count as one host.
- Any member may offer to relay, and a peer behind NAT with a vacant place may draw it. A hostile relay can drop
  what it should carry. Others then cannot dial that client through it, though the client still dials them.
- Members on two hosts can mislead a peer about its address while they are most of its connections, if it is behind NAT or no honest witness has seen it yet.
  Others then reach it through a relay. One member can do that to a peer that has a public address behind NAT.
- Liars that keep naming an honest host under new keys can use up its allowance of knocks at peers that have never reached it.
  It can still dial those peers, and is then no longer held back.
- A peer that restarts during a long outage has no record of who answered, so its knocks grow rare. Its links then
  return when the other ends knock, or at worst after half as long again as it has been trying. Its first link since the start begins all counts afresh.
  So does an answer from an address that was long silent, twice more in a run.
- Anyone on a player's own network can pose as its router, and so give it a false public address. They can also repeat a peer's announcement
  with another local address, which then gets knocks, and can keep the true one from being found.
- Key exchange is not post-quantum.
