# 6900. Landing the new hot path

**The problem.** [5901](5901-a-new-hot-path-that-is-not-merged.md) left two fault tests red. Their limits, workloads and seeds are unchanged. All runs here are simulated.

## A split that healed a round too slowly

`heal-split` was live again after 3,029 ms, where it has 3,000. The trace showed 31 rounds of the window sealed in 2.2 s, and the last one alone taking 0.8 s more.

The two halves had stopped one round apart. That last round had long ended for the half that was ahead, so its seats voted for the empty set, as seats do after a cut. The other half's clocks had waited in that very round, so for them it had only just ended, and they voted for a suggestion. Neither had a quorum.

A round's age for this purpose now counts from its start, if that makes it older. On seeds 1 to 7, with lasting contacts and without, the world is live after 2,158 to 2,583 ms.

## Early suggestions

A suggester that starts after three quarters of its patience had been turned on for every world without hubs.

| Early suggestions | `known/flooders`, 60 peers | `fast-liars`, 12 peers, seed 11 |
|---|---|---|
| Without hubs | Fails: 98.6% accepted | Passes |
| Only behind a slow relay | Passes | Fails: a p99 of 1,366 ms, from one contested round |
| **There, and in a full mesh** | Passes | Passes |

`fast-liars` stays narrow: one contested round that loses 0.6 s fails it. In that round seven seats prevoted one set and four others, the quorum was eight, and the last seat was a liar with a backlog. A small council waits out its whole patience unless it is certain that no set can win. A short timer once all but the liars' share have spoken would save about 300 ms there, and was not tried.

**A wrong guess.** Three peers of that run took their uplinks for 50 kB/s, and we blamed jitter. We let a probe subtract the lower quartile of the steps between its successive delays. The three turned out to be the liars, who are misled by their own false timers. The change let honest peers overestimate their lines, up to the limit of 125 MB/s, and did not cure the known issue of jitter. It was dropped.

## Retries after a hold, again

[5202](5202-retries-after-a-hold.md) proposed to let retries wait only where the whole world stood still. That is `654d1a69`. In `heal-split` on seeds 1 to 3, with lasting contacts and without, publishing was back after 3,951 to 4,467 ms, against 6,391 to 6,549.
In one of the six runs some peer then delivered over a second late, 6.2 s after the cut had healed, which never happens without the change. It also adds two constants and two fields for one case. It was not taken, so publishing still needs 6.2 to 7.0 s.
