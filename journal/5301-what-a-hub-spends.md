# 5301. What a hub spends under one vote

**The problem.** Among 10,000 peers the busiest hub took 48% of a core and 49% of a line, and we want 30% and 50%. One vote was to halve its sums. At first it added to them, and so did [more feeders](5300-seats-near-the-top.md): at 3,000 peers the busiest took 57% and 69%.

**The result.** Hubs send fewer sums and share their subscribers more evenly. **That misses both limits at 10,000 peers, and the line is worse than before.** All figures are simulated, each from the last 2 s of one run of 3 to 6 s unless it says otherwise.

| 10,000 peers, the last 4 s of 7, [seeds 5301 to 5303](5300-seats-near-the-top.md#old-against-new-at-10000-peers) | Share of a core: mean, most | Mbit/s of 50: mean, most |
|---|---|---|
| Hub | 43 to 44%, 49 to 51% | 21 to 22, 30 to 37 |
| Feeder | 22%, 27% | 20, 24 to 25 |
| Seat | 15%, 19 to 21% | 6 to 7, 23 to 26 |
| Member | 10%, 14% | 1, 23 |

With two votes a member had taken 8% and a seat 12%. A fast proof has half as many signers again, and so is longer and dearer to check. The seats' figure suggests that hubs were on probation too, which we did not confirm.
By calculation proofs are now about 5 Mbit/s of the mean hub's line, and 14 of one that has all the subscribers it takes. **Start there:** find why hubs are on probation, pack a fast proof's signers as one list, and have peers that a full hub refuses choose another. Then try two crews.

## Where it goes

This is the mean hub among 3,000 peers, with one vote and before the changes here.

| It sends | Packets a round | Mbit/s |
|---|---|---|
| Sums | 412 | 7.2 |
| Parcels to feeders | 171 | 4.8 |
| Reports | 97 | 2.7 |
| Certificates and proofs | 56 | 2.7 |
| Drafts and the rest | 62 | 0.9 |

It receives as many sums and reports as it sends, so sums are most of its processor time. Proofs are little of that, but a fast proof takes about 600 bytes, and a hub among 10,000 peers has 111 subscribers on average.

## Fewer sums

A hub sent five sums of prevotes in a round: one soon after half of its seats had voted, one at nine tenths, one for stragglers, and two or more as seats came to hold the set.
It now waits 12 ms for the nine tenths (8 before) and 30 for stragglers (15), and sends holders once, at 80%. It sends later ones only if the proof is overdue.

| 1,000 peers | Sums of prevotes a round | Hub's core: mean, most | p50/p99 |
|---|---|---|---|
| Before | 4.6 | 34.5%, 45.7% | 522/615 |
| Holders once, stragglers after 40 ms † | 3.3 | 26.5%, 33.5% ‡ | 508/600 |
| And 18 ms for the nine tenths † | 2.8 | 30.3%, 41.0% | 522/619 |
| As chosen, seed 2 | | 26.0%, 32.3% ‡ | 523/607 |

† Without the last two reports, as below. ‡ No hub was on probation, and in the other rows all were.

**Probation matters more than any of those waits.** One round that misses its fast proof has hubs send certificates, and seats precommit, for the next 128. That is about 5 points of a core for the mean hub and 8 for the busiest.
At 3,000 peers the world's first quiet batch missed, because of its handshakes, so a quiet batch now costs only the short probation.

With 500 peers, `hitches` gave 547/784 before and 545/823 with the waits of the third row, and 50 fast proofs against 63. So the chosen waits are shorter than those. With a tenth crashed it was 621/748 before and 617/734 after.

## Sharing the load

A peer reckoned a proof at half its size when it compared hubs. With the true size, the busiest hub among 3,000 peers had 55 subscribers after 5 s on seed 2, and gave 47% of its line. Its core was at 46%, and the mean hub's at 40%, both on probation.

## Not waiting for the last two reports

A parcel has three reporters or more, so a hub may draft while two reports of a region are missing, if three others have come from there. Commit `a777b976` has that. It gained 5 or 6 ms at 1,000 peers.
But a few parcels in each second have only one or two reporters, and an earlier draft also misses the echoes. Some hub had another draft in 5 of 60 rounds, against 1. At 3,000 peers that was 14 of 50 rounds, and once it was 16 hubs, which cost the fast proof. So it was taken out.

## Not built

| Option | By calculation from the table | Why not |
|---|---|---|
| Other strong peers admit, feed and report, and hubs draft, add up and prove | Saves a hub half of its bytes, but only about 4 points of a core | Every peer would search for two kinds of hub, and echoes, doubts and redrafts would span both |
| Proofs go down the trees | Saves up to 5 Mbit/s and 1.5 points | Each level adds 35 ms to the regions that are the p99 |
| Two crews take rounds in turn | Halves everything that a hub does beyond a seat's 11% | It is the one option that reaches 30%. A seat needs a near hub in each crew, and `Council::hubs` would depend on the round |
| Near hubs get no first sum, and far ones no late sums | About 1.5 points | Too little for another rule |
| Hubs read each packet as it comes | Gains 4 to 12 ms, in an earlier trial | At 10,000 peers it raised their load, and the latency with it |

Real collectors also take a square root for each sum that they add, which uncompressed signatures would save.
