# 2521. Calls hung among starved hubs

**Found by** the gate, once other changes had given the one seed of `hubs_with_a_tenth_of_a_core_do_not_hold_up_the_rest` another run. All runs are simulated: 130 peers at 1,000 events a second for 30 s, with every hub on a tenth of a core.

**How it showed.** A call missed its round, was stamped again after 1.2 s, and was accepted after 4.01 s. Calls hung on four of the seeds 1 to 6.

**Cause.** A publisher allowed for slow machines only if most of its neighbours had them. So its parcels left too late for hubs that alone were slow, and publishers missed a round 322 times in that run. They then blamed the hubs and gossiped, which takes six rounds longer.

| Where over a tenth of the hubs say that they are slow | Hung calls on seeds 1 to 6 | p99 (s) | Calls never refused |
|---|---|---|---|
| No change | 1, 1, 2, 22, 0, 0 | 2.8 to 3.1 | 98.4 to 99.6% |
| Calls expire in half the time | 0, 0, 0, 0, 11, 55 | 3.3 to 4.3 | 89.0 to 94.6% |
| Publishers bear with the hubs, as in a sluggish world | 28, 1, 0, 0, 0, 0 | 2.4 to 4.1 | 93.0 to 99.7% |
| **That, and parcels leave one round sooner** | 0, 0, 0, 0, 0, 0 | 2.2 to 2.7 | 98.2 to 99.99% |

**Fix.** The last row. The second would have passed the test too, and made the world worse.

**Wrong guesses.** That starved hubs say that they add over 50 ms: they say 15 to 45. That their late pongs had them taken for dead: waiting longer for those that said over 50 ms changed almost nothing.

**Cost.** While its hubs are slow, a publisher stamps its events up to one round further ahead. Lying hubs can cause that if they are over a tenth of those that it has heard.

**Test.** The one above, in [`starvation.rs`](../crates/lab/tests/starvation.rs), unchanged.
