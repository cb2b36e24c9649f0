# 1622. The simulator's full machines do not fall behind

**The question.** [Among 1,000 real peers](1402-a-thousand-real-peers-again.md), some on full machines never caught up. Does the simulator's model of a shared machine show that?

These are single runs of 10 s on seed 1, at 2,000 events a second, with the machines of `uneven-machines`. Each has four cores, of which a game takes two.

| Peers | Starved | More cores taken | p99 (ms) | Between the others | Slowest | Misses, hung calls |
|---|---|---|---|---|---|---|
| 160 | A fifth | 1.6 | 975 | 832 | 1,617 | None |
| 100 | A twentieth | 5 | 1,042 | 810 | 2,190 | None |

**It does not.** The model caps a machine's load, so a peer is delayed but still gets its work done. The limit of 0.9 s between healthy peers holds in these runs, which says little of real machines.

The model in [`starvation.rs`](../crates/lab/tests/starvation.rs) does let a peer fall behind. It charges for datagrams and gossiped parcels, but not for the parcels of a replay, so it would favour any rule that replays sooner.
**No cure was built.** Whether a replay costs less than following live has to be measured on real processes first.
