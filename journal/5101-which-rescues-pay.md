# 5101. Which rescues pay, and why there is no single ladder yet

**The question.** About a dozen mechanisms rescue a vote, and no type named a round's state. The plan was one ladder, in which the attempt's number fixes who proposes and who collects, with drafts, redrafts and suggestions as one proposal. It was to leave the hot path smaller.

**The answer.** The states have names now. **The ladder was not built, and the code grew:** by about 340 lines for the names, their counters and the smaller functions, and by 160 lines and four constants for [the cure of the storms](5100-a-start-that-never-ended.md). Nearly every rescue that was switched off turned out to pay, so only one was deleted.

## The names

`RoundState` and `Source` in `stages.rs` name where a peer stands in a round, and where a prevote's set came from. Each has a counter in `/v1/stages` and in the lab's report. Every prevote goes through one function, and the tick is an outlook and a duty for each round. No seeded run changed.
The state is derived from the round's fields. It does not yet hold each state's own data.

## Each rescue, switched off

These are simulated, on two seeds unless more are named, with 20 to 150 peers for 10 to 26 s. Such runs vary a great deal: with everything on, the p99 of `cheaters` at 80 peers was 3,673 ms on one seed and 1,416 on the other. Take only large differences for real.

| Switched off | Scenario | With it | Without it | Kept |
|---|---|---|---|---|
| No lulls after a hold | `heal-split`: publishing is back after | 2,080; 3,084 | 1,900; 3,028 | **No.** It also fed the storms |
| Redrafts | Lying hubs at 120 peers: p99 | 990; 1,036; 1,025 | 1,197; 1,094; 1,152 | Yes |
| | `cheaters`: p99 | 3,119; 2,867; 2,093 | 3,782; 3,174; 2,837 | |
| A hub's word of a split | `cheaters`: hung calls | 0; 0 | 13; 0 | Yes |
| Suggestions that leave early | `cheaters`: p99 | 3,673; 1,416 | 4,124; 2,133 | Yes |
| Less patience after a contest | `cheaters`: p99 | 3,673; 1,416 | 4,702; 3,865 | Yes |
| Standbys for a backlog | `hubs-lost`: hung calls | 225; 0 | 1,460; 0 | Yes |
| Stranded rounds time out at once | `hubs-lost`: p99 | 4,756; 2,691 | 5,193; 3,168 | Yes |
| Leaving hubs that most publishers have left | `hubs-lost`: p99 | 4,756; 2,691 | 4,813; 3,603 | Yes |
| Repeats with no back-off for 3 s | `two-crews-lost`: the mean stop of five seeds | 2,970 | 3,720 | Yes |
| Voting at two hubs after a contest | `outage-on-stale-views-20`: calls accepted | Over 99% | 98.4% | Yes |
| Following hubs that have gone ahead | `cheaters`, `stale-views-20` | | No worse | Yes, on [1840](1840-redrafts.md)'s figures |
| The pool as it was at the stable age | Those, and `dropouts` | | No worse | Yes. It cured `noisy-timers`, which was not run |
| Giving up a draft with a phantom | `cheaters`, `stale-views-20` | | No worse | Yes. Lying hubs alone were not run |
| Empty sets after a long cut; waiting for a certified set; an early repeat; doubting the standbys | `heal-split` at 80 peers, or `hubs-lost` | | No worse | Yes. Each is for a case that those runs lack |

The last four rows are the candidates for deletion. Try each on its own scenario, with ten seeds.

## Why not one ladder

- **Redrafts pay, and cannot be suggestions.** A redraft comes from the seat's own hub, with no certificate of timeouts. Suggestions cannot go either, since small worlds and the proof of progress rest on them.
- **The attempt's number cannot name the collectors at no cost.** Every round would then lose its first attempt while the hubs are dead. Seats must remember the crew that works, which is what they do today.
- **But seats must climb together.** Each timed its own stall, and any certificate started that again, even an old one from a neighbour. In `two-crews-lost` a fifth of the seats thus stayed with the dead standbys, and the next crew had 72 votes where it needed 78.
  Now only a proof or a hub's certificate ends a stall, and a seat stays with a crew that has answered. Seeds 2 and 5 stopped for 5.1 and 5.9 s before, and stop for 2.7 s now. Staying alone gained nothing.
- **A suggestion from during an outage never reached the seats that were away.** A third to a half of them then took the next by rank. Its holders now announce it again when its attempt begins. On ten seeds of `most-of-a-large-council-reboot` the contested rounds fell from 285 to 244, and the longest stop did not change. No test fails without this.

## What to build next

**Empty rounds should fall back as they vote, with one signature.** A first vote speaks for up to 16 rounds, but a timeout, a repeat and every later attempt go round by round. So a fall-back still costs up to 16 times what it replaces, and the limit of eight overdue rounds only spreads that out.

1. Let `Statement::is_sound` allow several rounds in later attempts, and sign those only in ledger version 3.
2. Have a seat whose oldest round is past its deadline sign one timeout for each aligned block of eight. The oldest round also goes on alone, for progress.
3. Let `ballot::company` answer any certificate in the span in which that came, as it does for precommits now.
4. Let `Exchange::same_step` take a seat's second span from the same round. Releases stay single.

That should take the 4 s in which 400 peers seal a window after a cut to about 2. It is a guess, and nothing of it was built.
