# 1840. Hubs redraft a split round

**The problem.** A contested round took three more steps: a certificate of timeouts, the prevotes for a suggestion, and the precommits. Seats often waited another 100 to 300 ms for the suggester that ranked first, and one that lied cost a third attempt.

**The cure.** By the time that a hub knows of a split, the late reports have come. It sends its seats a *redraft*, of the parcels that two hubs have reported. That depends on no pool, so hubs nearly always agree on it.
If no set can well win attempt 0, the hub says so, and a seat that has the set prevotes it in attempt 1 at once. Otherwise it does so on the certificate of timeouts. Suggestions go on as before, for seats that have no redraft.

This is one new rule of the vote: a seat may leave attempt 0 without a certificate. No step of the proof of safety used that certificate. Progress did, so such a seat goes on sending its timeout for attempt 0 until it has one, even after a restart. The search of one round has both.

## What each part gains

These are simulated: `cheaters --peers 120 --seconds 6 --cheat lie_as_hub`, on seeds 1 and 2, which have nine contested rounds. A calm round's proof comes 460 ms after its end.

| Version | A contested round's proof: mean, range (ms) |
|---|---|
| Before (`ad24e1c8`) | 943, 897 to 1,053 |
| No wait for stragglers unless a set may win; a shorter wait for a silent suggester; [1841](1841-bars-that-split-the-vote.md)'s cures | 905, 839 to 935 |
| And redrafts, on the certificate of timeouts | 881, 812 to 936 |
| And without that certificate | 821, 749 to 904 |
| **And hubs follow once a third of them have gone ahead, and judge again as votes come** | **777, 680 to 817** |

So the stop fell from about 480 ms to 320. Among 1,000 peers, with every way of cheating but floods and spoilt sums, contested rounds were delivered after about 1,050 ms.

**The floor** is one more step, or 150 ms. The rest is the 425 ms that a hub waits before it calls a parcel false, where the votes are known after 330.

**Honest splits were not measured.** We tried to make some in the simulator, with `hitches` and with spikes of 70 and 200 ms on the lines of 60% of the peers or of one region. No round was contested.

## What went wrong

- **Going ahead on every split would do harm.** In traces, a certificate of prevotes often came 50 ms after half of the seats had timed out. Had they left, neither half would have been a quorum. Hence the verdict, which gives the leading set three quarters of the unheard seats.
- **A false draft that wins its certificate** made the hubs with the true draft keep quiet. In a story, 36 seats went ahead where 37 were needed. Hubs now follow the others.
- **After a reboot of most seats,** redrafts and the shorter wait both caused third attempts: four rounds on seed 1, where it was two. Three seeds of the test stopped for 4.2 to 4.9 s. Both now apply only to rounds under 1.5 s old, outside an outage.
- **In a stampede** few seats had the redrafted set, and 1,081 calls hung. An overfull round is not redrafted. [1842](1842-a-flood-among-hubs.md) has the rest.

## Restarted seats

[1422](1422-restarted-seats-wait-twice.md)'s cure is now in. On seeds 1 to 7 of its scenario the world stops for 2.9 to 3.3 s, where it was 3.6 to 3.8 and 4 are allowed.

**Tests.** [`stories/redrafts.rs`](../crates/core/tests/stories/redrafts.rs).
