# 748. A small world on slow lines refuses a load that it can carry

**Open.** It is a price of [542](542-more-load-than-the-uplinks-carry.md). No answer is wrong.

**How it shows.** Simulated, on one seed, with 200 calls of 100 bytes a second for 15 s. The columns are what admission charges for each other seat in a round.

| Accepted | Nothing, as before 542 | 680 bytes | 1,000 bytes, as now |
|---|---|---|---|
| 24 peers on 5 Mbit/s, rounds of 50 ms | 100% | 100% | 87% |
| 30 peers on 3 Mbit/s | 100% | 100% | 57% |
| 60 peers on 5 Mbit/s | 96%, with 353 hung calls and 1,322 misses | 57%, with 534 and 925 | 26%, with none |

The first two worlds had no hung call and no miss in any column.

**Cause.** The charge leaves room for contested rounds, whether or not there are any.

**Tried.** Charging only the 680 bytes that votes take cures those two worlds, and brings back the third's misses. A refusal is the lesser fault.

**Test.** `known_issue_a_small_world_on_slow_lines_refuses_a_load_that_it_can_carry`, in the lab's `deadline.rs`.
