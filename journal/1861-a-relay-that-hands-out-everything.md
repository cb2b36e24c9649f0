# 1861. Twenty friends behind one slow relay

**The problem.** Twelve friends behind NAT with a host on 1 Mbit/s were slow ([333](333-a-relay-on-a-home-line.md)), and twenty were stuck ([843](843-lines-that-cannot-carry-the-votes.md)).
All runs are simulated: `known/slow-relay` for 40 s at two events a second, on seeds 1 and 2. On seed 2 no run had over 94.6% accepted.

**How it was traced.** We counted each kind of frame that crossed the host's line. Twenty friends offered it 2.1 Mbit/s to relay: heartbeats, and each other's copies of parcels and proofs.
Each stall added roll calls, votes for standbys, accusations and their handshakes.

## The changes

Each row adds to those above it.

| Change | 20 friends: accepted; median (s) | 30 friends |
|---|---|---|
| None, on seed 1 | 10%; 23.6 | Not run |
| The transport says which links are relayed. A peer drops those, and dials such members only to call the roll | 8, 24%; 15.0, 12.4 | 6, 2% |
| Nobody gossips a proof that came from the hub | 10, 39%; 13.8, 9.4 | 8, 1% |
| The relay hands each new parcel to everyone, once | 40, 70%; 7.2, 5.3 | 8, 1% |
| Seats wait 0.3 s longer for parcels and 0.8 s for votes, and the relay sends parcels as urgently as certificates | 97, 79%; 2.6, 3.3 | 46, 14% |
| Those waits follow the relay's line, the relay keeps them too, and it heartbeats slowly | 99, 95%; 1.3, 1.2 | 71, 28% |
| Empty rounds share the next one's vote, and publishers use a stride | 99, 95%; 1.3, 1.3 | 93, 52% |
| A vote that waits its turn at the hub is not repeated | 99, 95%; 1.3, 1.3 | 92, 93% |

The second row alone took twelve friends from a median of over 3 s to about 1 s, with no hung call.

A peer does all this only while relayed heartbeats could take a quarter of its relay's line. It opens its links again when it leaves, when its head has stood still for 15 s, and to a member that has been accused.
**Cost.** A friend that dies is accused by enough others about 7 s later. A friend with random ports then steers its clock by the relay alone, which could already delay all that it hears.

**Wrong guesses.** That heartbeats were all: without them twenty friends did no better, since half then had no source of parcels but a host that was too busy to answer.
The first form dropped only links that had been seen to work through the relay. Those whose handshakes were lost stayed, were accused, and brought all others back. And links that were kept as sources of gossip were not dropped at all.

## What is left

When every friend publishes five events in two seconds, as the fuzzer demands, twenty need about 1.1 Mbit/s of the host for parcels alone. They now get through on 5 seeds of 6, where none did. Thirty did on no seed, and 44 stall even at two events a second.
Admission does not know the relay's line. That was not built, and nor was a tree among the friends that have direct paths.

**Tests.** `no_call_hangs_among_twelve_or_twenty_friends_with_one_slow_relay`, `nor_does_a_slow_relay_stop_sixteen` and `known_issue_thirty_friends_with_one_slow_relay_cannot_all_publish`. No test has real peers behind so slow a relay.
