# 1360. Clients' events, in their gateways' parcels

**The problem.** A client must publish under its own key, exactly once and in order, through gateways that it does not trust. A member has a slot, and the ledger keeps a sequence number and a usage for each.
Clients are strangers whose keys cost nothing, so the ledger can keep nothing for each of them.

| Option | Ledger state | Why not |
|---|---|---|
| A slot for each client, like a follower with no links | About 160 bytes each, so 14 MB for 90,000 | A join takes 32 rounds, and strangers could fill the roster |
| The gateway signs, and names the client | None | A gateway could forge its clients' moves |
| A sequence number for each client, kept for ten minutes | About 40 bytes each, but 7 million entries if a full world's events all have new keys | Two tabs with one key collide, and a new tab must first learn its number from someone it does not trust |
| **The latest events by key, and a horizon** | About 20 bytes an event, and at most 65,536 and a batch for each kind of key | Chosen |

Only the last was built, and the other figures are arithmetic. An event names its first round, and is void if the ledger has forgotten anything from that round on. So the bound on memory never costs safety.
Order needs no number either: an event names the one that it follows. The same memory holds receipts, so a retry from a client that has lost everything gets its first answer.

**What it does not give.** A member's idempotency keys last ten minutes at 218 a second each. Clients share one room, which is ten minutes at 109 a second for the world, or 33 s at 2,000 a second.
Ten minutes at that rate would add 24 MB to each checkpoint. Random keys have a room of their own and last 64 rounds, so they do not crowd out the chosen ones.

A share of the world for each client would let one person take it all with new keys. So clients divide their gateway's share, and the ledger only holds each key to a publisher's limit.

**Costs.** These are from `print_what_clients_and_topics_take`, in a test build on a busy AMD EPYC, for a round of 200 events of 100 bytes in a parcel each.

| | Applying the round | Bytes a parcel |
|---|---|---|
| Members' events | 0.16 ms | 173 |
| With topics | 0.46 ms | 183 |
| Clients' events with topics, each with a new key | 8.8 ms | 296 |

After 80,000 such events with chosen keys, the ledger kept 1.28 MB. The next table is simulated, at 2,000 events a second for 10 s with seed 1, and has the members' p50 and p99 in ms.

| | 400 members | 1,000 | Share of a core |
|---|---|---|---|
| No clients | 591, 754 | 609, 718 | 11% |
| No clients, with payloads of 220 bytes | 610, 740 | | 15% |
| Nine clients each, who only read | 602, 771 | | 13% |
| Clients publish nine events in ten, and none reads (6 s) | | 637, 762 | 19% |
| Both | 628, 1,077; and 629, 754 with seed 2 | 665, 798 | 21% |

The 1,077 had one contested round. **At 1,000 members the p99 is 11% over that of a world with no clients, where 5% was the goal.** A key and a signature are 96 bytes, which nearly doubles a stream of small events,
and a stream that is as large without clients is slower by half of the difference at 400. Keeping clients off the hubs and feeders did not help: 670 and 804 at 1,000, over 6 s.

**Not built.** The signatures are checked in one batch when the round is applied, which delays its delivery by that long. Checking them as they arrive would take smaller batches, and would hold up each hop of the trees instead.

## The rules for clients' events in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### Clients' events

A client signs each event with its own key, and its gateway carries that in a parcel. Every member checks the client's signature, and delivers the event with the client as its `broadcaster`.
A gateway can therefore delay or drop an event, but cannot alter or repeat it. One that carries a forgery has its own parcels voided for about 20 s.

| Rule | For a client |
|---|---|
| Exactly once | The world delivers one copy of a signed event, through however many gateways it is sent. It delivers none after the last round that the event names |
| Idempotency keys | The world remembers them for ten minutes, whatever the client has lost. It keeps the receipts of the latest 65,536 keyed events of all clients together, which is 109 a second. A retry with an older key ends as unknown. Beyond about two million keys in ten minutes, it takes no keyed event until some have expired |
| Order | An event names its client's last one that is still unanswered, and counts only after that |
| Limits | A client has a member's limit on bytes a second, over all its gateways together |
| Fair share | Keys cost nothing to make, so clients' events come out of their gateway's share. It divides half of that evenly among its busy clients, and keeps a quarter for its own game |
| Certificates and bans | As for members, from the round that seals the change. A client has no day of grace when a world comes to need certificates |
| Its key | It must not be a member's |

The owner can make all clients read-only.
