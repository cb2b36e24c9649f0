# 9300. The swarm's tunnel carries bundles

**This is a change of the harness, and no gain of the product.**

**The problem.** In the run of 10,000, the busiest machine had 6.3 of its 8 cores busy. Its 39 peers took 3.7 and the harness 0.5, so 2.1 belonged to no process of ours.
It sent about 29,000 packets a second to other machines, and received as many. Those virtual machines carry their traffic through a program of their own, which takes about a core for 25,000 packets a second. So we infer that a third of the machine's work was the tunnel.

**The options.** With 255 other machines, hardly any two packets for one of them are due in the same tick, so neither `sendmmsg` nor joining what is due together saves a packet.
But every packet waits 15 to 150 ms in the router anyway, and it does not matter on which machine. So when one is due, all that wait for its machine go with it, and each says how long it has yet to be held.

**What it gains.** These are real peers of one build, with harnesses that shared one machine and spoke over its loopback. Each figure is one run of 10 s.

| Peers, harnesses, events a second | | Datagrams a second in the tunnels | p50, p99 (ms) |
|---|---|---|---|
| 72, 24, 2,000 | Before | 48,198 | Not comparable: the machine was overloaded |
| | After | 12,327 | |
| 12, 3, 300 | Before | 4,034 | 657, 854 |
| | After | 328 | 658, 865 |

In the first, two harnesses exchanged about as many packets as two machines did among 10,000. The cores that this frees on real machines were not measured here.

**What differs.** A datagram that the real network loses takes up to 16 KiB of packets along. The real network's jitter can swap two packets that travel in different bundles.
A bundle is never fragmented, so a network with an MTU of 1,500 gains less.
