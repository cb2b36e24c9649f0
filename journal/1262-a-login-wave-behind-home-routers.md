# 1262. A login wave behind home routers

**The problem.** In `doors-open`, 270 newcomers join 300 peers within 12 s, and 85% of all are behind NAT. On seed 1 the world collapsed: 81% of calls were accepted, the p99 of those who were playing was 7.4 s, and 256 peers ended behind.
All runs are simulated, with the processor charged.

**How it was traced.** We counted the bytes of each kind of frame by path, and logged each newcomer's states and requests. Nine tenths of all history went through relays, up to 950 Mbit/s. A full relay drops live events too.

## The causes, one at a time

Each row adds to those above it, on seed 1 with the load cut to 24 s. A join ends with the newcomer's first event. The first two runs were stopped early, so their times leave out the slowest.

| Change | Why | Join, p50 and p99 (s) | Besides |
|---|---|---|---|
| None | | 4.6, 9.0 | Only 106 of 272 had joined |
| A server dials a newcomer back, and relayed servers are not used | A hole is punched only if both ends dial, and no roster has a newcomer's address | 4.0, 8.8 | 135 Mbit/s of history was relayed, but the hubs served 360 themselves |
| Relayed servers get one piece at a time after all; hubs serve with an eighth of their lines; checkpoints go first; no replay before the roster | A peer with random ports can reach only peers that can be dialled, and those are the hubs | 3.4, 7.3 | No collapse. 23,806 misses |
| Hubs take only two thirds of the strong lines; witnesses are asked beside an old ticket's checkpoint | The hubs had taken nearly all strong lines, and trees stopped in mid-wave. Newcomers asked one stranger after another for a checkpoint that nobody had | 2.6, 7.1 | Median delivery fell from 789 to 638 ms. 9,775 misses |
| Lasting contacts serve no replays; only the first chunk of an order measures the downlink | Every newcomer knows those three. Their slow chunks passed for a full downlink, so it fetched four pieces at a time | 2.2, 6.0 | No misses |

The changes within a row were not measured apart, as a run takes six core-minutes.

**Wrong guesses.** That avoiding relayed servers was the cure: it moves the same bytes to the same lines, and onto the hubs' processors. That the hubs had failed under load: no round was contested, and a council had simply been left with no trees.

## At 3,000 peers

With 225 newcomers a second, the lasting contacts' places for orders were always taken, so they could not even say that a checkpoint was gone. That run was stopped 6 s into the wave.
They now say so from the ledger, with no read. A newcomer also spares them for its first 5 s, and asks the peers that its own contact names.

## The scenario's limit was wrong

It held the p99 of deliveries *to* those who were playing to 1 s. But a newcomer's game calls before its peer is live and retries for 1.6 s, and each such call that gets in counts from its first try.
In a wave those are over 1% of all calls, however fast the world is. The limit is now on `live_p99`, which leaves out just those: 753 ms, against 1,351 with them, on seed 7101. The p99 of joins has a new limit of 5 s.
The limit on latency applies only at the full rate. Shrunk to 30 peers, which have no hubs, the figure is 1,005 ms.

## What has not been shown

The whole scenario has passed at 300 peers on one fresh seed, 7101, with joins in just under 5 s at the p99. That was before the changes for 3,000 peers, and before the first piece of a replay was hedged sooner.
Those changes have run only in worlds of 30 peers or so, so their gain is unmeasured. No run of 3,000 peers has finished.

## Fresh seeds

At `80f93c14`, `old-contacts` passed on seeds 13311 to 13313. `doors-open` passed on the second, and on the others missed only the p99 of joins, with 5,112 and 5,013 ms.
