# 1841. Bars that split the vote, and late gossip

**The problem.** With a tenth cheating, most rounds were contested. We ran each way alone, and printed every draft, vote, certificate and suggestion.
All runs are simulated: `cheaters --peers 120 --seconds 6 --seed 1 --cheat WAY`, at 2,000 events a second. The ten other ways that we ran had a p99 under 760 ms.

| p99 (ms) | Before | Drafted parcels pass bars in the trees, seats try versions, and drafts name empty rounds | And late gossip is turned away | And bars hold only at first hand |
|---|---|---|---|---|
| `equivocate` | 1,412 | 711 | | 706 |
| `last_moment` | 1,445 | 1,638 | 710 | |
| `stamp_past` | 1,730 | 1,217 | 1,417 | 707 |
| `stamp_future` | 918 | 713 | | |
| `withhold_bodies` | 897 | 913 | | |
| `flood_events`, for the round under way | 2,476 | | 712 | |

**A wrong guess.** We took late parcels for the cause under `last_moment` and `stamp_past`. But the drafts agreed. A cheater's trick shares a name with its own honest parcel, so it is barred, and **the bar did the harm.**
A hub that did not know of it admitted the cheater's next parcels, the peers that did know dropped those, and seats then fetched them hop by hop. That also explains why [a short first bar](1661-two-stuck-rows-fewer.md) raised the p99: each new bar began this again.

## Cures

- **Where hubs draft, a bar keeps out only what its author hands over itself.** Sparing the trees was not enough. A proof that comes late reaches only some peers, and the cheater's gossip then spread to half of the world.
- **A seat tries the versions that it has** against the draft's digest, up to 65,536 entries in a round. Versions in the draft would have cost every hub uplink in every round.
- **A draft says which rounds before it were empty,** and a name alone no longer gives a round substance. `spans-split-by-cheaters` had a median of about 1,100 ms ([1120](1120-attacks-on-votes-of-several-rounds.md)). It has 616 with these, and 604 and no contested round with all the cures.
- **A link turns away a ball that its publisher pushes too late for any draft.** Such a flood was never sealed, so the ledger never charged for it. This closes only the cheapest way. A flooder can stamp ahead, or have an accomplice push for it, so the last row above is **no cure for floods.** The lab's flooders now stamp ahead ([1842](1842-a-flood-among-hubs.md)).
- **Hubs adopt an unreported early parcel only in an outage.** They differed on parcels that were only just early, and one round had 19 distinct drafts. A hub reports a gossiped parcel, and a seat insists on one, only if two links have shown it.
  At first only the hubs had that rule. Over 40% of the seats then refused drafts, and rounds took four attempts.
- **A publisher whose young call is left out tries the hubs once more.** Gossip cost each of its calls 1.5 s, for the next two seconds. This was not measured by itself.

**The price.** An equivocator with an accomplice can go on publishing in a world with hubs, within its fair share. In a smaller world the bar is as it was.
