# 542. On overloaded uplinks, calls hung and accepted events came late

**How it showed.** `regressions/crowded-server` offers four peers on 0.5 Mbit/s several times what they can carry. All of seeds 0 to 11 failed, simulated: 664 to 1,157 hung calls,
990 to 2,594 deliveries later than 40 rounds, and stops of 1.6 to 4.9 s where 40 rounds are 2.8 s. No event was skipped.

**Cause.** Admission took the world to carry at least 50 kB/s, which is nearly the whole of such a line, and it left out the votes. In a council of up to 64 every seat sends every other 500 to 680 bytes
of votes and heartbeats a round. That is half of these lines. A member that missed a parcel fell behind, and nobody had room to serve its replay.

**Fix.** In such a council the capacity is what the mean uplink has left after 1,000 bytes a round for each other seat, and at least 5 kB/s. A peer goes by that only if its own line is measured, it is not short of
processor time, and that line is as narrow. So lying neighbours cannot push it below what its own line explains.

| Simulated, overloaded by events of 500 bytes | Seeds | Hung calls | Misses | Accepted |
|---|---|---|---|---|
| `crowded-server`, before | 0 to 5 | 541 to 953 | 1,067 to 2,453 | 45% |
| After | 0 to 99 | 2 and 1 on two seeds, else none | 0 | 13.5% |
| 8 peers on 1 Mbit/s, before | 0 to 2 | 562 to 621 | 0 to 60 | 8% |
| After | 0 to 2 | 0 | 0 | 13% |
| 8 peers on 2 Mbit/s, before | 0 to 2 | 0 to 10 | 0 | 52% |
| After | 0 to 2 | 0 | 0 | 38% |
| 4 peers on 1 Mbit/s, before | 0 to 2 | 0 | 0 | 36% |
| After | 0 to 2 | 0 | 0 | 30% |

**Tried, and failed.** Dropping the floor alone left 940 to 2,210 misses a run. Refusing calls as well while the next round was 15 rounds old did no better.

**Cost.** A small world on slow lines accepts less at its limit, as the table shows. By the formula, 8 seats on 5 Mbit/s lose an eighth of their capacity, and 48 lose five sixths.
Seats behind NAT that vote through a few hubs are charged as if they did not. Some worlds now refuse a load that they could carry ([748](748-a-load-that-is-refused-needlessly.md)).

**Still open.** Where the votes leave almost nothing, the first moments of a burst are too much ([680](680-votes-that-fill-the-lines.md)).
On 2 seeds of 400 `crowded-server` still has late deliveries, 42 and 75 of them. Those were not traced. They [later went](1500-changed-tests-checked.md): none of 900 seeds has any.
A call that hung on another seed is [771](771-a-second-try-with-no-time-left.md).

**Test.** `a_load_of_several_times_what_the_uplinks_carry_is_refused_and_nothing_is_late`, in the lab's `deadline.rs`.

With [1241](1241-a-crowded-world.md)'s rations, none of that test's 900 seeds had a late delivery at `c90e3bf9`, so it was removed. The lab's list still runs 100 seeds of the file, and all must pass.
