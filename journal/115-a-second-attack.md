# 115. A second attack, with running code

**The problem.** [The attack on the hubs](119-attacking-the-hubs.md) only read trust, recovery and the transport, and never looked at quiet stretches or carried answers. Somebody who wrote none of
it attacked those parts with tests. Every figure here is simulated. Each attack in the tables failed as a test before its cure, unless it says otherwise.

## Catching up

The tests are in [`stories/sources.rs`](../crates/core/tests/stories/sources.rs). The first row is a wrong answer.

| Attack | Before | Cure |
|---|---|---|
| A follower asks an honest lasting contact for a round before it is sealed, and keeps asking | The server cached "missing" for 10 s. A returning member took that for a witness's word, skipped, and **lost an event that was retained** | An empty read is never kept |
| A carrier asks the witnesses, in a newcomer's name, for a checkpoint that nobody retains | The newcomer believed it, and never got in | Only answers to the peer's own questions count |
| A server offers an old checkpoint and its true proofs under a later round, and then withholds it | A replay of 1,800 rounds took 51 s | The proofs must be for the rounds that follow the checkpoint |
| An invitation's checkpoint is of a history that was given up. Nobody lies | The lasting contacts had another checkpoint at that round, so never said that they lacked it. The newcomer never got in | Such a checkpoint is dropped, and the lasting contacts decide |
| A liar claims to have the rounds and stays silent, beside one honest source | Most sources never refused, so the member never asked its witnesses | After the most patient try, one refusal is enough |
| A liar keeps serving a recovery that a later one gave up | Each refused round counted as progress, and the member never asked its witnesses | Only an applied round does |
| Four keys keep ordering history | A member took 37 s to catch up, where 8 were enough | A full server drops an order of whoever has the most |
| Members have a carrier ask strangers | It sent all of 2,000 questions at once, each to a peer that it had no link to | It dials ten a second |

The search of the rule for trust could not find the first, since it takes an honest witness's "missing" to be true. **Whatever a witness says is part of the rule, and so is the cache behind it.**

These did no harm: a true checkpoint under a false position (3.7 s), and a quiet stretch of a history that was given up.

[`stories/tangles.rs`](../crates/core/tests/stories/tangles.rs) mixes recoveries, repairs, quiet stretches, lost logs and snapshots at random, while a follower serves old logs of any history. On 70 seeds it found no
false event and no false snapshot. Two seeds were stuck, and **we guessed their cause wrongly twice.** Each guess was a real fault all the same: those are the three rows about members and newcomers that never skipped.

**One seed is still stuck.** A world's only seat restarts after a crash, and a peer on a history that was given up tells it a later head. The seat takes its own log for an old copy, and waits until its player
says that the folder is to be trusted. Any guest can do the same with a lie. The claim cannot be made to need a proof, since an honest peer that is ahead may retain none that the seat can check. The honest case
needs the history in the answer to a bootstrap.

## The transport

The tests are in [`net/tests/hostile.rs`](../crates/murmuration/src/net/tests/hostile.rs), with the real QUIC in virtual time. The first three have one cause: keys cost nothing, and were counted.

| Attack | Before | Cure |
|---|---|---|
| One machine on a private network answers knocks under three keys | It gave a peer a bystander's address | Each machine is one witness, on any network but loopback |
| One machine uses a relay under six keys | 38 of 100 honest datagrams were lost | Shares are counted by host |
| One machine knocks at a relay's client, whose answers use up that client's share | 40 of 100 were lost | Two hosts have less between them than either has in all |
| A ticket with a true checksum holds any bytes as a host name | It was accepted | Names get the checks of typed ones |

30,000 mangled and misdirected packets broke no link. Port mapping and the search of the local network were only read: whoever can abuse them is on the player's own network, as [network.md](../docs/network.md#what-is-not-defended) says.

## The hubs

| Attack | Cure |
|---|---|
| A false list names a parcel that never comes, and liars keep offering others. 28 of 33 seats never asked anyone else for the set that the rest were locked on | A seat waits only for the parcels that a vote needs. It then asks a holder at random, so liars cannot keep it from an honest one |
| A hub repeats certificates to clear its strikes | It gets credit only for a true one, once for each step of a round |
| A hub drafts all open rounds falsely, and the seat shuns its next hub for that | A wrong draft counts against the hub that sent it |
| A hub reports 2,000 parcels that do not exist, which made drafts of 12 datagrams | Once such a round is sealed, it may add only 104 parcels for 30 s |
| Liars take all places for subscribers (not run before the cure) | Seats always get one, and the rest go by lot |
| Any peer acknowledges a submission | Only a hub that was sent it can |
| A publisher grinds a parcel that no hub watches (not run: it takes 6 million signatures among 16 hubs) | Each hub draws its own lot, which also deleted a function |

To draft only the parcels that two hubs report was rejected on paper: two liars pass, and honest echoes repeat one liar. To ignore a doubted hub outright would let lying publishers frame honest hubs.

`skyreach`, `stale-views` and `hubs-lie` among 300 peers at 300 events a second had a p99 of 637, 850 and 6,691 ms before these cures, and 635, 876 and 6,515 after (20 s, seed 4151). `dropouts` had 823, 830, 872, 855 and 792 on
five seeds before, and **1,729**, 866, 825, 869 and 852 after. In that one run 84 events were stamped again, and we did not find out why.

## The patient flood

It is not cured. These are `sim scenarios/cheaters.toml --cheat flood_patiently --seconds 12`, one run each: seed 7102 among 200 peers, and 7101 among 400.

| Peers | The gang stamps for | Defence | Accepted | Hung | p99, ms |
|---|---|---|---|---|---|
| 200 | The round under way | As shipped | 84% | 0 | 2,435 |
| 200 | | A throttle also caps each publisher at its max-min share of 55% of the capacity | 99.1% | 0 | 2,432 |
| 400 | | As shipped | **48%** | 11,235 | 11,095 |
| 400 | | That cap, at 60% | 75% | 34 | 7,735 |
| 400 | | Peers drop a parcel that its publisher gossips too late for any draft | 100% | 0 | 1,526 |
| 400 | Six rounds ahead | The same | 79% | 241 | 6,225 |
| 400 | Six rounds ahead | Both | 76% | 152 | 4,512 |

Dropping late parcels passes the lab's cheat, and one changed line in the cheat defeats it, so it was not kept. The cap does nothing against that gang either. Neither reaches the cause.

**The cause** is that capacity is counted in bytes published, and a byte's cost depends on its way. The setting suits hubs and trees. A gang can choose gossip, which must stay open because hubs may lie, and
which brought the mean upload to 25 Mbit/s here. In a trace, the pools held no more than the capacity, and the throttle began only when the head was 27 rounds behind. Parcels that miss their round also
cost the lines in full, and the ledger never sees them. A sound cure has to price gossip. For that, a relay must be able to tell a parcel that a hub admitted from one that none did, which takes a signature
from the hub, and lying hubs can give those. Or else the capacity must be no more than gossip carries, which gives up the rate that hubs were built for.

## A second loss in a very large world

It is not cured either. A calculation that shares no code with [the first](104-counting-the-evicted.md) gives the same chances that a second loss of 35% stops the stalest council:

| First members | 2,048 seats | 2,432 | 3,072 | 2,048, with a draw that liars can try only 64 times |
|---|---|---|---|---|
| 10,000 | 1.2% | 0.06% | | |
| 11,000 | 1.8% | 0.12% | | |
| 12,000 | 2.5% | 0.2% | | |
| 100,000 | 16% | 5.9% | 0.8% | 0.3% |
| 1,000,000 | 19% | 7.4% | 1.2% | 0.4% |

So the aim of one in 50 holds up to about 11,000 members. With 2,048 seats and this draw, f is the least that keeps the risk at 10⁻⁶, and the quorum follows from f, so nothing is left to tune. There are two sound cures.
One is 3,072 seats. That is half as many votes again, and a list of signers with all three memories takes about 1,075 bytes where a datagram has 1,022, so it needs a new encoding too. The other is a random beacon,
which needs a shared key or a delay function. Neither could be tested here at the sizes that need it.
