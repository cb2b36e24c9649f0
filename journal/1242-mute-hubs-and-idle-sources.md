# 1242. Mute hubs, idle sources and forgers

All runs are simulated, with the processor charged, on seed 1. Each figure is from one run. The runs are short, so the start of the attack sets their p99.

## All hubs lie

**How it showed.** In `hubs-lie` with 500 peers and 8 s, of which 6 follow the treason, 7,590 of 13,854 calls hung. Seats called the standbys only after a second, and sent each old vote there only when its own timer ran out.
They prevoted false drafts until 16 proofs had come, which took over 3 s. A publisher learnt that its parcels were swallowed only from the sealed round.

**One rule.** If a round is waiting, and no certificate of any round has come for as long as a step of the vote may take, the hubs are *mute*. A peer then does without them until one sends a certificate:
it votes at the standbys at once, takes no draft, counts on no tree, and gossips again all that it has in flight. Hubs that are only late go on sending certificates. The rule is off in a sluggish world, and while the stream is too large for gossip.

| Peers, rate | Version | Accepted | Never refused | Hung calls | p99 (ms) |
|---|---|---|---|---|---|
| 500, 2,000 | Before (`ca116e25`) | 75% | 40% | 7,590 | Of the accepted: 3,606 |
| 500, 1,000 | It repeats a parcel that no link has named | 100% | 81% | 0 | 4,228 |
| | One that under three have, since its children always do | 100% | 86% | 0 | 4,135 |
| 500, 2,000 | All in flight (`ccf34b0d`) | 100% | 94% | 694 | 4,415 |
| | And waits for no parent, with seven sources (`c08539e7`, kept) | 100% | 89% | 0 | 4,105 |

The repeats make a burst, and in the fourth row one of its rounds took three attempts. Peers were still waiting for lying feeders to push it. In the last row every round is sealed within 2.4 s, and calls then take 1.5 s.

**The target of 2.5 s is missed.** In the round of the treason some parcels are half spread, and the second attempt leaves them out. If such a parcel has not been repeated, all that follow it are void,
and those calls are stamped again or refused 2.3 s later. That still befell 23 publishers. We suspect that their repeats did not fit one round's allowance.

**Not built.** Keeping connections to the standbys would save about 0.4 s, and would double the handshakes of each draw. The ledger could replace the hubs, but a term is fixed 32 rounds ahead, which is too late for this tail.

**A wrong first version.** A liar's parcel in a quiet round has no draft, and seats wait four more rounds for one. That passed for silence, and took calls from 292 ms to 537 in a story. The rule now allows for that wait.

## A tenth cheat

These are `cheaters` with 300 peers and 14 s. Cheaters claim the least lag, so they were preferred as parents and sources, and a source that announced nothing was never found out. Sources are now judged like parents, in every row. In these runs an idle one could still end up as the one far source, since idle links sort last as far ones do. Since `a4f2e768` it cannot.

| Version | Accepted | Never refused | p50, p99 (ms) | Contested rounds |
|---|---|---|---|---|
| Sources are judged | 94.1% | 82% | 1,030, 3,697 | 38 |
| A forger gets no role, and no say on relief (`08867f42`, kept) | 98.5% | 92% | 823, 3,230 | 33 |
| And a draft needs two hubs' reports of a parcel (`be1ad4ac`) | 99.0% | 91% | 1,277, 4,280 | 78 |

Two overworked peers had asked for relief, which cut the whole world to a third of its capacity. A liar that forges nothing can still do that. Why the last row is worse was not traced.
Honest hubs that liars have divided no longer count toward giving all hubs up: 13 of 267 honest peers had done so after 14 s, and none after 20 s with that change.

With [1241](1241-a-crowded-world.md)'s rations too, 20 s had 99.96% accepted and a p99 of 3,760. **The target of 1.5 s is missed.** In the first 9 s the flood and false reports have half of the rounds contested.
After that the median is about 750 ms, and each half second's p99 is from 1.0 to 2.4 s. That tail is the busy publishers that gossip after a round has left a parcel out.

## Hubs that resign

With every hub of 130 peers on a tenth of a core, 56 calls hung, and 114 without the rule for mute hubs. The hubs resigned, so nobody told of splits, and seats still doubled their patience as if their votes were in a queue.
They no longer do that once their hub has missed a ping, unless the world is sluggish, and no call hung. Keeping publishers to gossip for longer did not help: 63 hung.
