# 6000. Two shifts of hubs, and a slow start that idle machines do not need

**The problem.** Among 10,000 simulated peers the p99 was 810, 686 and 747 ms on three seeds. The busiest hub gave up to 78% of its line and half of a core ([5300](5300-seats-near-the-top.md), [5301](5301-what-a-hub-spends.md)). We want 650 ms, 50% and 30%.

**The result** is 648, 650 and 642 ms, 48% of a line, and 33% of a core at the busiest hub. [6001](6001-where-the-time-goes-among-10000.md) has those runs and what is left.

All figures are simulated, with `skyreach`'s defaults. Unless it says otherwise, each is from one run of 3 to 5 s without its first second, timed to the round's application by a throwaway trace. The sync adds about 5 ms.

## The slow start

The trace showed that the slowest calls had waited 244 ms for their round's end, and that hubs sent half the usual reports. The world was skipping every second round, on idle machines.

A peer reads the packets that it has rested on before it ticks. Under the reference load its ticks are therefore 0.6 to 1.0 ms late, with no queue at all. [The slow start](5200-the-interval-follows-the-processor.md) took four times that for a reason to skip eight rounds of sixteen, and the number then fell by about one a second.
So a run of 7 s measured mostly the slow start. We take that for the difference between the seeds. Our earlier guess, that publishers found their hubs slow, was wrong: no publisher in these traces did.

| The median peer's wait, as the load begins | At 8 kB a round | At 15 kB | At 24 kB |
|---|---|---|---|
| 3,000 peers, each with a machine | 0.02 ms | 0.12 | 0.6 |
| 240 peers on [one machine](../scenarios/models/one-machine.toml) | 0.9 ms | 3.3 | 10 |

A load now counts as new only once the wait is over 60 ns for each byte of a round, and a peer skips only what its neighbours' median does.

| | Before | After |
|---|---|---|
| 3,000 peers, seed 11, p50/p99 | 588/726 | 540/624 |
| 240 on one machine, p99 of seeds 2 to 4, from the first call | 2,517; 2,488; 1,576 | 2,488; 2,471; 2,554 |

That machine is overloaded either way, and has a contested round or more in each run. Real peers were not timed for this change alone.

The same own work makes a hub's wait about 2 ms. For a while a hub called the world crowded by its own wait, and three in four did. Only 69% of the rounds at 3,000 peers were then sealed on one vote, and the p99 was 701 ms. By the rounds that all skip it was 100% and 612.

## Lighter hubs

| Option | Why, or why not |
|---|---|
| Other strong peers admit, feed and report | It saves half of a hub's bytes and about 4 points of a core. Echoes, doubts and redrafts would span two kinds of peer |
| Some 32 other seats add up the votes | By calculation 43% of a core becomes 31. But a certificate is how a peer knows that its hub works, so every sign of failure would have to be built again |
| Each hub names deputies among its subscribers | A cell then fails if the hub or its deputy lies, which nearly doubles the share of bad cells |
| Proofs go down the trees | Each level adds 35 ms to the regions that are the p99 |
| Hubs that need no seat | It would spare each new council its search, and saves no work in a round. Sums name their senders by seat |
| **Two shifts take the rounds in turn** | Chosen. It halves all of a hub's jobs at once, and adds no hop and no message |

None but the last was built.

A council has two shifts if it would otherwise have over 24 members for each hub, which by default is above 2,160 members. The lot that picked 90 hubs picks 180.
The ledger keeps a copy of the council for each shift, and a round's term has the copy whose turn it is. Peers already chose a hub in each of several councils, for handovers, so most of the code needed no change. No stored field is new.

| 3,000 peers, seed 11, while hubs race | p50/p99 | Hub's core: mean, most | Hub's Mbit/s of 50: mean, most |
|---|---|---|---|
| One shift | 540/624 | 42%, 47% | 17, 25 |
| Two | 540/622 | 28%, 32% | 9, 14 |

So shifts buy room, and no time. Every peer keeps connections to twice as many hubs, and a member's share of a core did not change. A hub counts its probation in its own rounds, which makes that twice as long.

**A turn is two rounds.** With one, a world that skips every second round would use one shift alone. With four, a hub's reports are five rounds apart, so none counts as regular, and subscribers ping it for its silence in each pause. The table above has turns of four.

### What had to know of shifts

- **Signs of failure** are kept for each shift. Otherwise one that works would hide one that is mute, and the liars of both would add up to the five shunned hubs at which a peer gives up. If either shift fails, the peer does without both.
- **A vote for several rounds** goes to the hubs of the last, which drafted it.
- **Drafts come in order** only from one hub, so the other shift's draft does not end a seat's wait.
- **A hub says that its rounds were empty** once the other shift has drafted a later one.
- **The search.** A hub refers only to its own shift. A peer with under three near hubs asks each three more times, since one heavy publisher that sent abroad had raised the p99 of the wait from 145 to 175 ms.

### What lying hubs can do

The bound is as it was. No rule of the vote has changed, and nothing that a hub says binds a seat.

Each round still has 90 hubs from one lot, which alone report, draft and add up its votes. A hub of the other shift is an ordinary seat in that round: nobody takes its reports, drafts or sums.
A ground seed can fill one shift with liars as it could the only one, with twice the chance for each seed, which is one bit of the eighty. The standbys are the same for both shifts and are in neither, and a vote still goes to each seat in turn at last.

Twice as many liars are hubs, each for half of the rounds. One that spoils rounds is doubted by its own shift as before. A world is now without hubs if either shift fails, where it took the only one.

| 390 peers, 72 seats, 100 calls a second, 8 s | p50/p99 | Longest stop | Hung calls |
|---|---|---|---|
| Calm | 549/740 | 415 | 0 |
| The second shift loses power | 1,330/1,822 | 1,028 | 0 |
| The second shift lies and swallows votes | 1,310/2,375 | 1,583 | 0 |
| 2,400 peers, the default council, 500 calls a second: it loses power | 1,355/2,078 | 936 | 0 |
| The same, and it lies | 1,351/2,956 | 1,575 | 0 |

[`shifts.rs`](../crates/lab/tests/shifts.rs) runs the two faults among 390. No fuzzed world is large enough for shifts, and no real peers have run them.

## A proof that split the next draft

With turns of two, seed 5303 at 10,000 peers had a contested round, in which only 50 of 90 hubs had the same draft. In 7 of the 38 rounds after it, ten or more hubs differed.
Hubs in Asia get a round's proof about 410 ms after its end, which is the cutoff of the fourth round after it. They checked the proof and queued about 100 kB of copies, and their reports left behind those. Turns of four had hidden that, since the fourth round is then the other shift's.

Where there are shifts, a report now overtakes the queue. A draft also waits 25 ms longer if two reports are missing from about as far, since loss takes them one by one.

| 10,000 peers, seed 5303 | Rounds in which all hubs agree | Sealed on one vote | p50/p99 |
|---|---|---|---|
| Before | 27 of 45 | 31% | 610/724 |
| After | 39 of 39 | 100% | 543/636 |

The two cures were not timed apart, and the second run also has shorter proofs. One contested round costs the next 32 their fast proofs, which is why the share was so low.
Worlds with one shift keep the old rules. Their hubs have at most a quarter as many subscribers, and the new rules were not tried there.
