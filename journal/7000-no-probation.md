# 7000. Hubs race the two votes only after repeated misses

**This was [taken back](7701-two-changes-that-failed-fault-tests.md).** The probation is in place again.

**The problem.** A hub kept certificates back only after a probation of 16 punctual rounds, and of 128 after any miss. Among 10,000 peers the probation outlasted each run, so every seat signed a precommit in every round, and the busiest hub took 33% of a core ([6001](6001-where-the-time-goes-among-10000.md)).
Commit `20a8e710` had no probation and no race, and gave 175 real peers a p99 of about 660 ms ([6101](6101-what-one-vote-costs.md#a-trial-with-no-race-which-is-not-merged)). It had never been run under a fault.

**The choice.** A hub keeps certificates back from its first round, for at least 140 ms. It stops while over one of the last 8 rounds, or over three of the last 128, have missed their fast proofs. The probation's counter is gone, and the race stays.

Unless a line says otherwise, all figures are simulated, each from one run of 400 peers for 8 s.

## What the trial did under faults

| Fault | What happened | The cure |
|---|---|---|
| One contested round in `hitches` | Seats hold no set for the next 32 rounds. Hubs saw enough backers, counted no miss, and waited 250 ms for holders in over 20 of those rounds. The p99 was 1,027 ms | A hub keeps nothing back in those 32 rounds. The same run then gave 939 |
| 240 real peers on a full machine | The same, since a crowded world asks for no holders. The p50 was about 1,200 ms, up from 700 | A wait that ends without a fast proof is a miss, whatever the backers did |
| 15% lose power, where 17% may be away | After that cure, and going by the last 8 rounds alone, hubs went back to keeping certificates whenever a few rounds had gone well. A miss then had its proof after 700 ms, where a race gave 535 | The second limit, of three in 128 |
| Seats are never asked to hold, among 66 near peers | The 250 ms outlasted the seats' patience, and the round was contested. Five stories found that | A certificate is kept for at most half of a seat's patience |

The last fault was in the old code too, behind its probation. A new council's seats now also hold their sets until they are told not to, since its hubs no longer begin with a race.

**The race cannot go.** Hubs differ a little on what was missed. With only two paces, some would keep their certificates while the seats of the others held no sets, and neither vote would have a quorum. That is an argument, and was not run.

If each round misses by the same chance, at worst under 2% of them are kept back in vain, which a test checks. The probation allowed 0.3%. Liars who can spoil a fast proof at will can delay three rounds in 128, and those that are already in flight, where it was one and those.

## Before and after

| World, seed | Before: p50/p99 (ms), the mean peer's share of a core | After | `01a52e50` |
|---|---|---|---|
| `hitches`, 2 | 526/703, 10.8% | 526/698, 10.3% | |
| `hitches`, 3 | 525/795, 10.7% | 524/770, 10.3% | |
| `hitches`, 1 | 535/809, 12.2% | 551/939, 11.0% † | |
| A tenth lose power, 1 | 520/635, 10.1% | 522/638, 9.7% | 608/725 |
| The same, 2 | 546/990, 11.1% | 549/996, 10.8% | 621/1,041 |
| 15%, at 500 calls a second | 558/1,022, 7.9% | 568/1,021, 7.5% | |
| 17%, the same | 572/1,037, 7.6% | 573/1,057, 7.3% † | 624/1,042 |
| 500 peers with a new council of 350 every 96 rounds, 12 s | 510/599, 6.6% | 509/596, 6.4% | |
| 10,000 peers: the mean and the busiest hub's share of a core | 29%, 32 to 33% | 22%, 25% ‡ | |

† Without the limit of three in 128. The run of `hitches` had a contested round in its first second, which the old code's did not. ‡ One run of 7 s, on another seed.

So it buys processor time, and no latency on idle machines.

## Drafts that waited for dead hubs

The p99 of about 1,000 ms in that table has nothing to do with the vote. A draft waits 300 ms if over a twelfth of the regular reports are missing, and a dead hub counted as regular for eight more rounds. Ten rounds in a row were thus late.
Whether a run that loses a tenth of its peers has a p99 of 640 or 1,000 ms depends on whether it loses over a twelfth of its hubs.

**We cured that, and took the cure out again.** In `67d7102b` a hub whose report was awaited in vain is not regular until it has reported eight times again, unless the world is sluggish. One draft then waits 300 ms, and holds the next two up.

| | Late drafts | p99 without (ms) | With |
|---|---|---|---|
| A tenth lose power, seed 2 | 10 without, and 3 with | 996 | 1,025 |
| The same, seed 7005 | | 1,169 | 1,093 |
| The same among 3,000 peers, seed 7002 | | 1,008 | 1,009 |
| 15%, seed 3 | | 984 | 926 |

Three late rounds are still over a hundredth of so short a run, so the p99 gained little. And we had tried it on no loss of over 15%. When a third were cut off, [the world stopped for twice as long, and thousands of calls hung](7202-a-thousand-real-peers-at-the-end.md#a-third-of-the-machines-fail). `af9e1069` took it out.

Another delay follows 1.3 s after such a loss, with or without that change: some calls wait 500 to 700 ms for their round. We take it that their publishers have given their hubs up, and did not trace that.
