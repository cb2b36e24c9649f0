# 104. Counting the evicted

**The problem.** A council bore a tenth of the members that were left, and a cut or a flood is enough to have honest members evicted. A world of ten bears one
liar, and a world of seven bore none. We had documented this and added a warning, which prevented nothing. Two tests show it, both simulated:

- In the story `one_liar_in_ten_cannot_split_a_world_from_which_peers_were_knocked_out`, three of ten lose power, and the liar then seals a claim with each half of the rest.
- `murmuration-lab fuzz --scenario scenarios/known/knocked-out-then-split.toml --seeds 20` broke a promise on **15 seeds of 20**, and now on none. The fuzzer's excuse of
  "more liars than a council bears" had taken its tenth of the shrunken world too. It now takes it of the largest.

**The aim.** With a tenth of liars, the risk stays at 10⁻⁶ a year through two losses of 35% within an hour, at any size, with or without churn. Ordinary churn must not raise the quorum for good.

## Options

The share of liars is now taken of the members plus some count E of the evicted. The question was what E is. The losers were rejected by calculation, and not built.

| E | Why not |
|---|---|
| Everyone evicted in the last hour | Half of ordinary departures are crashes: 15,000 an hour at 10,000 peers. A calm world would reckon with 25% of liars, and its quorum would be 68% |
| The warning's count, which faded to half in 38 minutes | It has lost two thirds of the first loss when the second comes. Any fading is too much for a world of ten, where 9.9 members bear no liar |
| The evicted, less all newcomers | Liars leave and join again until E is zero. So does polite churn, in 22 minutes |
| The most members of the last two hours, less the present ones | Polite leaves raise f |
| The evicted, less newcomers net of polite leaves, summed over two hours | After an hour of churn the sums are so large that a polite exodus of half the world counts as evictions |
| **Vacancies: a newcomer fills a polite one first, and then the newest eviction's** | Chosen |

Filling the newest first lets an old loss expire. The other way round, churn would renew it for ever. The count is taken once a term from the roster's size and the number evicted,
in whole numbers, so no join or leave needs a hook.

**Two hours, not one.** With one hour, the first loss could be forgotten the moment after the second.

**Polite vacancies are capped** at twice the liars plus eight. With no cap, newcomers would spend hours filling the places of a polite exodus, and meanwhile each crash would raise E:
half of 10,000 leave, and 40 minutes later the rest reckon with 20% of liars. With the cap the test allows 14%. A cap of just the liars is too tight: in a world of ten, an honest
player and the liar who leave in one term would erase an eviction by coming back.

**Polite leaves and a sample.** If E stays and members leave, the liars' share rises, and with it a sample's f. Scaling E down with the members needs fractions, and is unsafe in small
worlds: 110 members with ten liars, two losses and five leaves would count 98. So E stays, and f is simply not allowed to rise until somebody is evicted or the world grows.

**The count stops under a third** of the members, where the honest are still a quorum by themselves. A quarter would just cover two losses, and leave no margin. With no limit, f would reach n.

## What it costs

Calculated, by a sum of log-gamma terms that shares no code with the core. [math.md](../docs/math.md#after-evictions) has the tables.

| 10,000 peers | f | Quorum | Outage survived |
|---|---|---|---|
| Calm, as before | 352 | 58.6% | 37% |
| After ten hours of 5% churn, in the census's own test: at most 1,010 liars | at most 355 | 58.7% | 37% |
| After one loss | 474 | 61.6% | 34% |
| After two | 643 | 65.7% | 30% |

`murmuration-lab sim scenarios/two-losses.toml --peers 100` (simulated, seed 1, before the scenario ended with newcomers) has a longest stall of 1,113 ms and a p99 of 2,481 ms. With E ignored they are 1,175 and 2,377 ms.

**What is not met.** We wanted the second loss to stop a sampled council one time in 50 at most. The stalest council of 10,000 has 1.2%, but 6% if another 1% are dead, and
that of 100,000 has 16%. Even a fresh one has 4% there, with the dead. We looked for a cheap cure, by the same calculation. These are the chances for the stalest council of 100,000:

| Change | Nobody else dead | 1% dead | Why not |
|---|---|---|---|
| None | 16% | 34% | |
| Redraw when a 64th of the seats has gone, not a tenth | 1.5% | 6% | At 5% churn that is every 19 s, and a draw takes 10 s to sit, in which the council wears further. Each costs 2,048 seats their handshakes |
| Allow liars 2⁶⁴ draws a year, not 2⁸⁰ | 7.5% | 20% | It weakens the bound, and is not enough |
| 3,072 seats | 0.8% | 4.5% | Half as many votes again in each round |
| 3,584 seats | 0.1% | 1.2% | Three quarters more. It is the least size tried that meets the aim with the dead, at a million members too (1.9%) |

Only a larger council meets the aim. A plain proof of 3,584 seats would fit a datagram, but one with three memories and overlapping sums may not, and collectors are already the busiest peers.
It was not built. We keep the risk, and accept the stop.

## A check that could not fail

The handover search first passed with the fix switched off. It looked for two quorums that share only liars, and seven seats with f = 1 have a seat to spare from rounding. It now also compares f itself.
