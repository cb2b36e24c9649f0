# 7002. Half a second: what was required, and what was measured

The aim was a p99 of 500 ms among 10,000 peers, by lighter hubs and one vote. All runs use the defaults on the reference network, and seeds that nothing was tuned to. Semicolons separate seeds, and no simulated run had a violation, a miss or a hung call.

**Except for `51aced28`'s, these runs had [no probation](7000-no-probation.md), which was [taken back](7701-two-changes-that-failed-fault-tests.md) afterwards.** With the probation, the last runs of 10,000 peers had a p99 of 642 to 650 ms and a busiest hub of 32 to 33%, so that row is missed again.

| | Required | Measured | `01a52e50` | Verdict | Analysis |
|---|---|---|---|---|---|
| p99 of 10,000 simulated peers, 20 s | 650 ms | **658** (`db75a0fb`, seed 6001) | 778, on the same seed | **Missed.** `43e6e6bf` gave 648; 650; 642 | Below, [6001](6001-where-the-time-goes-among-10000.md) |
| p99 of `one-continent`, simulated | 380 | **397; 404; 404** (`0cc87a6f`, 7101 to 7103) | 508; 516; 517 | **Missed** | [7100](7100-the-waits-of-a-healthy-round.md), [7101](7101-rounds-of-half-a-period.md) |
| p99 of 175 real peers on a quiet machine | 700 | **715; 700** (`51aced28`, 66032 and 66033). [The benchmarks](../docs/benchmarks.md) have any later run | 867; 876 | **Missed** on one seed of two | [6201](6201-a-full-machine.md), [7000](7000-no-probation.md) |
| p99 when a tenth lose power, 400 simulated, 8 s | No worse | **1,169; 1,000; 636** (`af9e1069`, 7005, 7008, 7009) | 1,007; 1,003; 705 | **Missed** on one seed of three | Below |
| The same among 3,000 | No worse | **1,008** (`af9e1069`, 7002) | 1,035 | Met | [7000](7000-no-probation.md#drafts-that-waited-for-dead-hubs) |
| p99 of `hitches` at its own pace, 400 simulated, 10 s | No worse | **644; 643; 779** (`af9e1069`, 7005, 7008, 7009) | 786; 835; 908 | Met | [7000](7000-no-probation.md) |
| Among 10,000, the busiest peer's share of a core | 30% | **26%**, over the 20 s | 48% | Met, but a peer that is replaying takes more | Below |
| And of a line | 50% | **47%** | 45% | Met | [6000](6000-two-shifts-of-hubs.md) |
| A real member's share of a core; a seat's | 9.2%; 11% | A seat: **10.0%** (`51aced28`). A member was not measured | 12.2% | Met for a seat | [6201](6201-a-full-machine.md) |
| p99 of 5,000 events a second among 3,000 simulated, 12 s | 750 ms | **707; 702; 715** (`db75a0fb`, 7004, 7006, 7007) | 917, on another seed | Met | [7001](7001-orphans-of-a-deep-tree.md) |
| And the busiest line | 50% | **46%; 59%; 57%** | 62% | **Missed** on two seeds of three | [7001](7001-orphans-of-a-deep-tree.md#the-line) |
| Clients' p99 over the members' | No worse, with 90,000 | **244 ms** (`db75a0fb`, 7003), with 9,900 clients of 1,000 simulated members | 227 | **Missed** at that size, and not run with 90,000 | Below |

`db75a0fb` has a change to the wait for dead hubs that `af9e1069` took out. It acts only when a draft has waited 300 ms, as none did among the 10,000. The fuzzer's 2,000 fresh seeds are not part of these runs.

## 10,000 peers

The p50, p99 and p99.9 were 555, 658 and 702 ms, and one vote sealed 244 of 246 rounds. The floor with rounds of 100 ms is about 540.

**The figure is 10 ms worse than that of `43e6e6bf` on the same seed, and we did not find out why.** There was processor time for only one such run. On another seed, the calls of the first 3.5 s had 641 ms. Among 400 and 500 peers the end of the race cost at most 3 ms at p99.
A call waited 188 ms for its round's end at p99, where seed 6003 had had 149. South America had eight hubs for its two shifts, and a region with under three in either sends its parcels abroad, 45 ms sooner. That is our guess, and a lead for each shift is the cure to try.
The p99 of single half seconds also rose from about 645 to 660 during the run, in which three hubs left.

| Share of a core, over 20 s | Hub | Feeder | Seat | Member |
|---|---|---|---|---|
| Mean | 23% | 22% | 11% | 10% |
| Most | 26% | 23% | 15% | 14% |

**The member that took half of a core was catching up.** A newcomer or a returning peer fetches 2 MB of checkpoint, and then checks each round since, as fast as they come. It takes 50 to 85% of a core for one to three seconds, mostly for signatures, and 13% at most over the run.
That is needed work, and a limit on it would only make the player wait. The trace is in `77e7402f`.

## A tenth lose power

If over a twelfth of the hubs are among them, drafts wait 300 ms in both releases. The certificates of the rounds in flight are now also kept back for 140 ms if their fast proofs fail, and on seed 7005 both befell the same rounds.
The roofline is the p99 of two votes, or about 720 ms. [Waiting only once](7000-no-probation.md#drafts-that-waited-for-dead-hubs) gave 1,093, and did harm elsewhere. Keeping nothing back in a round whose draft was late was not tried.

## Clients

The members' p99 fell from 731 to 615 ms, and the clients' from 958 to 859. So clients gained 99 ms, and are 17 further behind. Both builds failed the scenario's limit of 100 kbit/s for a client, with 152 and 151.
A client of topics waits for a signed head, which takes one more exchange after the round, and nothing was tried on that path. [1881](1881-why-clients-slow-the-members.md) has the earlier attempts.
