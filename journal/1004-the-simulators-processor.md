# 1004. The simulator's processor

**The problem.** The simulator charged a peer only for the signatures of votes and replays, on a core of its own. It passed 10,000 peers while 175 real ones collapsed.

| Option | Why or why not |
|---|---|
| Time the core's real work on the host | Runs would no longer repeat, and the transport, the kernel and the disk's thread would still be free |
| Keep a model for the tests of starvation only | That is what there was ([47](47-starvation.md)). No other test could fail for want of processor time |
| **Fixed costs for wake-ups, packets, bytes and handshakes, and machines whose load makes peers wait, by default** | Chosen. The costs are rounded from profiles of real peers, and the crowding is fitted to real machines of 8 cores at loads of 45, 57, 70 and 78% |

The default machine is a player's: one peer, four cores, and a game on two of them. The model makes the simulator about 12% slower.

## What it changed

`skyreach`, simulated, 400 peers for 10 s, as p50/p99 in ms for each seed:

| Build | Runs |
|---|---|
| `9709835` | 549/651; 556/655 |
| With 1002 and 1003, and no costs | 570/679; 578/681 |
| The same, on the default machines | 585/729; 596/701; 586/716 |

So the new vote costs an idle world about 25 ms, and the model adds 20 to 50 more at the p99. It reproduced the collapse of the old code, at 50 to 65% of calls accepted and a median of 3 to 5 s, where 1,000 real peers had 44 to 50% and 6 s.
It also made four tests of small worlds fail: [1083](1083-what-the-processor-model-found.md). [The simulator's page](55-simulator.md#the-processor) compares it with real swarms.

**It is still optimistic.** On one machine of 32 cores the real p99 is two to three times the simulated one with the default costs, and one and a half to two times with the dearer costs of `busy-machines`. Even 260 simulated peers (589/723 and 595/937) beat 175 real ones.
A likely cause, which was not tested, is that a real peer has several threads that each wait for a core, and that 32 virtual cores are not 32 whole ones. The defaults were not fitted again.
