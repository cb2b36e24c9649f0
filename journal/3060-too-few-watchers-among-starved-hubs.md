# 3060. Too few watchers among starved hubs

**Found by** the first run of `scripts/check long_searches`. All runs are simulated: 130 peers at 1,000 events a second, with all 22 hubs on a tenth of a core.

**How it showed.** Calls hung on seed 7 of `long_search_hubs_with_a_tenth_of_a_core_do_not_hold_up_the_rest`. That run had five. The traced one, of a later commit, had two, at 4.01 and 4.03 s.

**Cause.** We printed each peer's open calls in every round, then the drafts, and then one parcel's arrivals.

1. The famine began in round 110, and round 111 left the calls out. No publisher knew yet that the hubs were slow, so theirs gossiped the calls for round 127.
2. A gossiped parcel is reported only by the hubs that watch it, each by a private lot. Ten do on average. Another publisher's parcel for that round had two.
3. A starved hub's reports are tardy, and fewer than three such reports put a parcel in no draft. We did not print those two reports, but the certified draft lacked the parcel.
4. The seats had had it early, so they refused that draft as unfair. The round needed a second attempt, which took 1.4 s. It was the run's only contested round.

Three parcels in 10,000 have so few watchers among 22 hubs. But nearly half of the publishers gossip as the famine begins.

**Fix.** A hub that is starved, while most of its neighbours are not, watches twice as many parcels. With that applied only from round 127 on, so that the run was the same until then, the round was sealed at its first attempt.
Applied throughout, seeds 1 to 8 have no hung call, and a p99 of 2.2 to 2.6 s. Other hubs behave as they did.
The figures here are from before [a change to the clock](391-a-slow-timer.md#a-cure-that-was-taken-out) was taken out. The long search passes without that too.

**Wrong guess.** That the slow hubs got the parcel too late to watch it, as in [1401](1401-hubs-that-resign.md). All had it at least 260 ms before the round's end.

**Also tried,** on seeds 1 to 12 for 8 s. Both let a publisher learn of slow hubs from its links' heartbeats, which say so sooner than pongs do.

| | Seeds with hung calls | p99 (s) | Calls never refused |
|---|---|---|---|
| No change | 1 | 2.5 to 3.7 | 99.0 to 100% |
| It does not blame such hubs for a miss | 0 | 2.4 to 5.5 | 83 to 100% |
| It also sends its parcels a round sooner | 0 | 2.1 to 2.5 | 99.3 to 100% |

The last looks worth having. It was not taken, since it leaves the cause, and changes the runs of any world in which a hub among a peer's links is briefly busy.

**What is left.** A call that misses its round as the famine begins still takes about 3 s, so any other contested round would make it hang.

**Cost.** Starved hubs report each gossiped parcel twice as often.

**Tests.** The long search, unchanged, and `starved_hubs_give_every_early_parcel_enough_watchers_for_tardy_reports_to_count`, in [`draft.rs`](../crates/core/src/council/draft.rs).
