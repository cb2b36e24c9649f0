# 9202. Heartbeats in a busy world

**The problem.** Counters in real peers showed that heartbeats are the only packets that grow with the load on a machine. A link with no role gets one in four rounds only while a peer's longest round trip is under 3.25 rounds.
Waits for processors lengthen round trips, so one slow neighbour had a peer heartbeat all its forty links at the full rate, just when the world could least afford it.

**The rule.** While a peer skips rounds, or a neighbour says that it would, that link counts by its least recent round trip. Long paths still get a heartbeat in each round. The bound on misses assumes no overload, and is unchanged.

## Each change by itself

These are packets for each peer and second. The real runs had 84 peers on ten busy cores, and are one for each row.

| | Real: heartbeats with no role | Those with a role, and no names | Simulated `one-machine`: all packets |
|---|---|---|---|
| Before | 106 | 40 | 739 |
| **Waits for processors are left out** | 84 | 41 | 699 |
| And sources and parents get one in four rounds | 84 | 11 | Not run on that commit |

## The second change was taken back

"Heartbeat sources and parents seldom while the world skips rounds" rested on the thought that those learn nothing from most heartbeats. These real runs had 32 cores, and lasted 12 s on seeds 92201 to 92203.
They compare `f3a37af7` without either change, and with both and the cuts of computing of entry 9200. The first seed lost up to 8 cores to other tenants.

| Peers | Build | p99 (ms) | Packets | Accepted (%) | Hung calls |
|---|---|---|---|---|---|
| 240 | Neither | 4,416; 2,057; 1,699 | 624; 737; 775 | 99.96; 100; 100 | 0 |
| | Both | 1,749; 1,358; 1,243 | 638; 718; 719 | 100 | 0 |
| 300 | Neither | 6,763; 2,371; 2,869 | 611; 657; 670 | 96.8; 100; 100 | 1,228; 0; 1 |
| | Both | 5,139; 3,808; 3,973 | 595; 627; 625 | 81.7; 98.8; 98.9 | 2,762; 1; 90 |

A peer's share of a core did not fall, since a full machine spends what is saved on skipping fewer rounds, or so we suppose.
With only the first change, 300 peers had 3,421, 2,572 and 1,728 ms on other seeds, with no hung call and at least 99.4% accepted. So we blame the second for the worse runs of 300, on that evidence alone. The cause is not traced.
A guess is that neighbours' heads and delays, by which a peer publishes and sets its slack, were staler. Three runs cannot show that the gain at 240 is more than chance, nor which change it came from.

**Not built.** Heartbeats rarer than one in four rounds would need more holders asked at once to keep the bound. Names for feeders could wait for company, which would save about 3% of the packets, but a whole tree waits for what a feeder lacks.
