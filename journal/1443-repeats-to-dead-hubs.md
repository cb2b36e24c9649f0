# 1443. Repeats to dead hubs, and sources behind a full downlink

Two cures each broke another fault test. All runs are simulated.

## Repeats to dead hubs

**The problem.** With [1206](1206-calls-after-a-choked-downlink.md)'s early repeat of a vote, `known/two-crews-lost` stopped for 4.9 s on seed 2, where 4 are allowed, and accepted 5% of its calls.

**The cause.** The early repeat goes to the dead hubs, and each repeat doubles the pause before the next. Taking that count back cures it, so votes most likely reached the third crew too late.
On seed 2 a round began its second attempt at an age of about 4 s, when seats start to abandon a round, and stayed in it for 3 s.

| Longest stop in s, and hung calls | Seed 2 | Seed 3 | Seed 5 |
|---|---|---|---|
| Before | 4.9, 132 | 2.8, 40 | 3.1, 130 |
| No early repeat | 2.5, 0 | 2.9, 19 | 2.5, 0 |
| None once the hubs are failing | 2.2, 341 | | |
| A new stall does not send the third crew away | 4.9, 132 | | 3.1, 130 |
| No pause doubles while that crew is called | 4.9, 132 | | |
| Repeats are counted afresh when the hubs fall mute (kept) | 2.5, 0 | 2.9, 26 | 2.5, 40 |

Seeds 1 and 4 now stop for 2.5 s, with no hung call. The early repeat stays for the faults that it cures.

## Sources behind a full downlink

Once an idle link could not be the far source (`a4f2e768`), `known/burst-on-mixed-lines` had 2,450 misses and 150 hung calls. Without that rule it had none.
We take the cause to be that a full downlink drops every source's names, so that the peer keeps changing its far source. The rule is now off while the downlink queues, and seeds 1 and 2 have no miss and no hung call.
One failing seed is too few to rule out luck.
