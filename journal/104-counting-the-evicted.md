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

## The figures in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### After evictions

In each **loss** above, 35% of the members are evicted, all of them honest, and nobody joins. A cut is enough. The liars then are a larger share of the rest, so L is not
taken of the N members alone, but also of the E who were evicted in the last two hours and have not been replaced:

    L = the lesser of ⌊(N + E) / 10⌋ and ⌊(N − 1) / 3⌋

Where everyone sits f = L, and in a sample f follows from L as above. For a world of 10,000 with 1,000 liars:

| Members left | Liars | f | q | One draw's risk | Outage survived | One draw's risk if E were ignored |
|---|---|---|---|---|---|---|
| 10,000 | 10% | 352 | 1,201 (58.6%) | 7 × 10⁻³¹ | 37% | |
| 6,500, after one loss | 15.4% | 474 | 1,262 (61.6%) | 8 × 10⁻³¹ | 34% | 0.04 |
| 4,225, after two | 23.7% | 643 | 1,346 (65.7%) | 4 × 10⁻³¹ | 30% | 1 |

**The second loss** meets that larger quorum. Where everyone sits it always leaves one: 42% of the first members remain, and 37.5% are needed. In a sample, the chance that it does not is:

| First members | A fresh council | 6% worn, the most at 5% churn a minute | The stalest | The same three, with 1% dead besides |
|---|---|---|---|---|
| 5,000 | 10⁻¹³ | 4 × 10⁻⁹ | 7 × 10⁻⁷ | 2 × 10⁻¹⁰, 8 × 10⁻⁷, 4 × 10⁻⁵ |
| **10,000** | **5 × 10⁻⁵** | **0.002** | **0.012** | 0.001, 0.013, 0.06 |
| 20,000 | 0.002 | 0.018 | 0.07 | 0.011, 0.07, 0.2 |
| 100,000 | 0.009 | 0.06 | 0.16 | 0.04, 0.16, 0.34 |

So it is under one in 50 at 10,000 members, and more in much larger worlds under churn. There 2,048 seats cannot give both that and the risk of 10⁻⁶, and we keep the risk:
a world that stops goes on when enough seats return. For the ten seconds between a loss's evictions and the next council, the chance is 0.06 at 10,000.

**Ordinary churn** adds little to E, though half of its departures are crashes, because newcomers replace them. N + E is then about the most members that the world has had in two hours.
If that is 1% or 2% above N, f is 355 or 358, and the quorum 58.7% or 58.8%. A world that empties slowly through an evening cannot be told from one that is being knocked out, and has the larger quorum meanwhile.

**Time is the limit.** After two hours E is forgotten, and if the liars have stayed and nobody has joined, the last column of the first table applies.
guarantees.md lists what a patient attacker can do. A world that must bear that should be set to more liars, or keep them well under its setting with certificates.

### Evictions

A member that stays silent is *evicted*: the others drop it from the roster, by a rule that liars cannot abuse. One that was evicted joins again by itself.

A partition or a flood is enough to get honest members evicted, and the liars then are a larger share of the rest. So a council's f follows from the members
**plus those evicted in the last two hours whom no newcomer has replaced** ([`census.rs`](../crates/chain/src/census.rs)). With a tenth of liars, two losses of 35%
within an hour leave the risk at 10⁻⁶ a year at any size, until at least an hour after the second. The price is a larger quorum: math.md has the figures.

- A newcomer replaces a member that left politely before one that was evicted, so liars gain nothing by leaving and joining again. Members that only follow replace nobody.
- Polite leaves never raise f, unless some voter has yet to say that it is ready. The seats are then drawn from fewer candidates, among whom the liars may be a larger share.
- The owner's recovery forgets the evicted, so the owner vouches for the members that it keeps.
- The count stops just under a third of the remaining members, so a world whose players keep crashing keeps a quorum down to two, and one of those can leave.
- A loss is survived only if the first is over, which takes about 25 s, and a few more at 10,000 peers. Two at once are one of 58%, and the world holds.

**What a patient attacker can do.** The roster cannot tell a player who is kept out from one who has gone for good. Each of these takes a world beyond the first assumption, and nothing warns of it:

- Keep honest members out for **over two hours**, with nobody joining in their place. The world then takes its new size for the true one.
- Knock out **70% or more** within two hours, in three steps or more. The liars are then a third of the rest. In a world of ten, that is seven members.
- **Add liars** as it knocks honest members out, which looks like ordinary churn. That takes new identities, which certificates ration, or liars that have
  stayed off the roster for two hours. A tenth of all players can become a ninth of the count in that way.
- **Outstay** honest members who leave politely. No eviction is involved, and the liars' share simply grows.
