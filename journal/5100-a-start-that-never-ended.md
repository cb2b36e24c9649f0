# 5100. A start that never ended

**The problem.** [10,000 real peers never started](4900-where-the-time-goes.md). They went back and forth between `holding` and `catching_up` for 80 s, as busy as under full load. All runs here are simulated, and most figures are from one run.

**Why the simulator had not shown it.** Its first peers are told that they have never run, so they say no hello. Real peers start as after a power cut. A scenario in which all lose power at 0.3 s, on starved machines, flaps in the same way.
With each byte costing 50 times as much, it does so among 80 peers, in 5 s of processor time.

## Two storms

**Votes.** An idle seat signs about 1.2 votes a second, since one speaks for 16 empty rounds. Once a step is late, each round times out, repeats, is suggested and is voted on again by itself. In a world of 300 with no load:

| For each peer and second | Idle | In the storm |
|---|---|---|
| Processor time, ms | 18 | 100 to 125 |
| Sums received | Under 1 | 150 to 240 |
| Repeated votes received | 0 | 4 to 24 |
| Parcels of suggestions received | 0 | 10 to 45 |

The hubs' queues then make every step late, so the storm needs no trigger to go on. Three things fed it. Seats called the standbys after a second, which doubled the sums. Suggestions left by the plain timeout, even when the seat itself was four times as patient. And a peer that had held voted on empty rounds one by one.

**Hellos.** Every peer must fetch every hello. They were said at once, into a window that was already full, so they came too late for a draft and contested their rounds. Those were sealed empty, and all were said again.

## The cure

- A seat times out or repeats in at most its eight oldest overdue rounds. Each answer makes room for another.
- In a council with hubs, a suggestion leaves at three quarters of the seat's real timeout.
- A sluggish world waits 4 s for its hubs, and not 1. Standbys stay at work only while hubs are silent.
- Empty rounds share a vote after a hold too, and a first repeat carries no certificates.
- A crowd says no hello until the world moves. About 256 then share every fourth round, and one that was left out draws from twice as many.

**The price.** A sluggish world that really loses all its hubs stands still for 3 s longer. 10,000 hellos take at least 16 s.

| 300 peers, each with 6% of a core at most | Rounds sealed in 40 s | Contested |
|---|---|---|
| Before | 50 | 24 |
| The hellos' turns alone | 45 | 0 |
| The rules for votes alone, in two early forms | 272; 156 | 8; 19 |
| All | 336 | 0 |
| An earlier form of all | 276 | 2 |
| That, with empty rounds one by one after a hold | 164 | 26 |
| That, with standbys after 1 s | 152 | 13 |

The turns were made smaller for those runs, to stand for a larger world. The test's 80 peers did not start in 36 s on any of three seeds before, and start after 17 to 21 s now.

## With a full council

These are 2,100 peers with 2,048 seats, 39 to a machine that has 3.5 cores to spare, at the costs of `busy-machines`. No peer then gets over about a thirteenth of a core.

| | Before | After |
|---|---|---|
| Those costs | All held at 30 s, when the run was stopped, and 59 rounds were sealed | 99% were live after 28 s and all after 34. They held for about 8 s on the way, and nine rounds were contested |
| Each byte costs 4.5 times as much | All held at 20 s, with 29 rounds | **All held at 26 s, with 47 rounds.** Both runs were stopped there |

**So the cliff has moved, and is not gone.** In both runs the rounds with the first hellos stalled, and the empty rounds beside them probably fell back one by one. [5101](5101-which-rescues-pay.md#what-to-build-next) has the next step. 10,000 peers have not been run again, simulated or real.

## After a cut

The same storm follows `heal-split` at 400 peers: each peer received 350 repeats and 580 certificates a second, and the second attempt timed out in the hubs' queues. After a cut of 6 s all were live in 5.0 s before, in 4.2 with the limit of eight, and in 4.3 with one of 16, which left six times as many prevotes to a certificate's set.

**The aim, that publishing is back in 5 s at 400 peers, is missed.** These are the whole scenarios on seed 1. Each figure is the last moment at which any one peer found fault, so a single relapse sets it.

| | Build | All are live (s) | Publishing is back (s) | Hung calls |
|---|---|---|---|---|
| `heal-split` | Before | 12.4 | 24.8 | 0 |
| | With this, one vote and [the new budget](5200-the-interval-follows-the-processor.md) | 12.5 | 16.5 | 0 |
| `heal-minority` | Before | 15.5 | 15.5 | 1 |
| | With this and one vote | 8.4 | 11.3 | 0 |
| | And the new budget | 12.4 | 15.9 | **218** |

Nearly all peers were live after 5 to 6 s even before. A burst of restamped events then contested some rounds, and a few peers fell behind again. Why those do, and why the last run hung calls, is not traced.

## What failed

| Idea | Result |
|---|---|
| Four times the patience in a sluggish world, even when no certificate comes | A round that is really split waits too. The 300 were all live after 40 s, not 24 |
| A growing pause between a collector's sums | No gain |
| A limit of four overdue rounds | No better than eight |
| Holding back first votes too | It ended the storm, but would cap a loaded world's pace. Not run under load |
| The limit of eight behind a slow relay too | Twenty friends failed on 5 seeds of 12, and 2 without it |
| Later suggestions, and standbys only for silent hubs, in small councils too | Those friends stopped for up to 8 s on the 12 seeds, and 3 s without. Two seeds fail either way |
| Hellos in every round, fewer in each | Every round then needs its own vote, and 24 were contested |
| A longer lead for hellos; a turn in every 16th round; a longer wait for drafts | No clear gain on six runs each |

**Tests.** [`storms.rs`](../crates/lab/tests/storms.rs) has the start, and a property: 14 s after one or two random triggers, a loaded world with hubs is as before. The long search of 38 more seeds has not been run to its end.
