# 6101. What one vote costs

**The problem.** With one vote, 240 simulated peers on one machine had a p99 of about 1,900 ms, where two votes had given 1,000. [5200](5200-the-interval-follows-the-processor.md#with-one-vote-240-peers-are-slow-again) blamed the race between the two. Hubs and real seats are also short of processor time.

## The race was not the cause

These are simulated p50/p99 in ms of `one-machine`, for 10 s.

| While rounds are skipped | Seed 2 | Seed 7 |
|---|---|---|
| A race, as in `41acd9d8` | 818/2,557 | Not run |
| Two votes | 798/1,539 | 920/2,655 |
| One vote, with the certificate kept back for 40 ms beyond the usual lag | 812/1,580 | 880/2,614 |
| The same for 150 ms | 656/1,434 | 1,003/2,783 |
| **No fast proof at any time** | Not run | 895/2,558 |
| As first merged: no race from a quarter of the rounds skipped | 813/2,423 | 911/2,659 |

The p99 is set by the first 2 s of the load, and moves by a second with any change. Votes, sums and certificates are under 5% of the bytes then. In its first 400 ms the peers measure their lines with 14 MB of probes, which is as much as the parcels.
The first six rounds are all used, and the second is contested.

Among 1,000 real peers that skipped 4 to 7 rounds of 16, stopping the race then put 87 ms on the median and saved no processor time. A hub's own wait also made it call a calm world crowded. So the race again stops only in a world that is slow, or skips over half of the rounds.

Two things stay of the change. Such a world takes one vote after 32 punctual rounds ([and now sooner](9003-one-vote-in-a-crowded-world.md)), since one vote alone is less work than two. And its hubs no longer keep certificates back while they ask for no holders.

## The profile

This is one real swarm of 70 peers on four busy cores, with rounds of 400 ms and the reference workload's events in each. It was short of processor time, so most rounds probably took two votes.

| BLS | The kernel | Publishers' signatures | Allocating and copying | The vote's own code | All else |
|---|---|---|---|---|---|
| 19% | 19% | 14% | 7% | 1.4% | 39% |

A Xeon signs in 0.2 ms, and checks a sum in 0.96 ms, or 1.23 if it has two messages. So by calculation a seat's signatures take this much of each round.

| Two votes | A race | One vote |
|---|---|---|
| 2.3 ms | 2.7 | 1.5 |

No proof or sum is checked twice, and a collector checks only a complete sum. What is left is one pairing in each round, so the vote has about a point of a core to give, and that is in not racing.

## What was taken

| Change | Measured | By calculation, for a hub among 10,000 peers |
|---|---|---|
| A fast proof counts its backers among the seats that are not holders | At most 345 bytes for 1,801 signers of 2,048, and over 400 before | 0.8 Mbit/s less |
| A collector keeps each signature decompressed | 0.7 µs to add it again, and 17 before | 0.7 points of a core less, or 2 in a race |

The simulator charged 400 µs for a second message, and now charges the measured 27% of a check. That corrects the model, and gains nothing.

## A trial with no race, which is not merged

Commit `20a8e710` has no probation. A hub keeps each certificate back for at least 140 ms, unless three of the last eight rounds have missed their fast proofs. These are real runs of 175 peers for 20 s, in turn, on 32 quiet cores. Every call was accepted, and none missed.

| Seed | `37c69a6f`: p50/p99 (ms), a seat's share of a core | Rounds with a precommit | The trial | Rounds with a precommit |
|---|---|---|---|---|
| 61010 | 561/806, 11.1% | 84% | 514/659, 11.1% | 4% |
| 61011 | 515/646, 11.4% | 5% | 516/660, 11.2% | 5% |
| 61012 | 542/704, 11.5% | 35% | 522/654, 11.2% | 1% |

So here the race does cost. One miss has hubs race for 128 rounds, and the world then skips rounds to pay for that. The trial was not run under any fault, and liars who are late in two rounds of eight could delay each of those.
**The next step** is to run it in `hitches`, with a tenth of the seats gone, and in `hubs-lie`. If those suffer, try a probation that begins at a few rounds and grows with each further miss.

## Not built

| Option | Why not |
|---|---|
| Uncompressed signatures in sums | The 48 further bytes cost a hub about what the square root does, since it adds only the last of three sums |
| Four bytes of the anchor in votes and sums, in place of 32 | It saves an eighth of a sum's packet, but a message could no longer be decoded without the ledger |
| A second key for holding, so that a fast proof has one message | It saves 0.3 ms in each round, and doubles the cost of a join and the roster's keys |
