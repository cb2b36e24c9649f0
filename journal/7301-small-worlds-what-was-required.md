# 7301. Small worlds: what was required, and what was measured

Figures are p99s in ms from a call to its delivery, with default settings. The worlds are those of [5400](5400-rounds-that-end-early.md), whose friends have round trips of 24 to 56 ms, 5 ms of jitter each way and 1% loss.
Simulated runs last 30 s or less, at `dd035ebf`, on the fresh seeds 7301 to 7303. Real ones are at `342e81a9`, on the seeds 7311 to 7313, in turn with `01a52e50` on 32 quiet cores of an AMD EPYC. Both were built without link-time optimisation.

| World | `01a52e50` | Now | Required | |
|---|---|---|---|---|
| 4 friends, real | 275; 293; 282 | 133; 148; 136 | 150 | Met |
| 8 friends, real | 266; 291; 276 | 129; 142; 135 | 150 | Met |
| 4 friends, simulated | 311; 303; 274 | 168; 160; 137 | 150 | Missed on two seeds |
| 8 friends, simulated | 279; 293; 269 | 148; 156; 135 | 150 | Missed on one |
| 30 friends, simulated | 293; 293; 297 | 179; 182; 177 | 190 | Met. One of ten earlier seeds had 192 |
| 100 friends, simulated | 428; 444; 421 | 336; 347; 334 | 330 | Missed |
| 8 on a LAN, simulated | 132; 132; 131 | 30; 30; 31 | 35 | Met |
| 30 on a LAN, simulated | 131; 132; 133 | 42; 43; 42 | 35 | Missed |
| 20 on loopback, 2,000 events a second, real | | 92; 89; 91, at `db75a0fb` | 40 | Missed there, and not measured since its cure |
| The same on a LAN, simulated, with no game on the machines | 129; 129; 129 | 32; 33; 33 | | |
| A [lone voter](7300-a-lone-voter-in-one-round-trip.md)'s 3 guests, real, a move's outcome over HTTP | | 54; 53; 53 | 65 | Met |
| The same with 7 guests | | 62; 62; 61 | 65 | Met |
| A lone voter and 3 guests, simulated, no jitter | 229; 226; 225 | 71; 71; 70 | | Two syncs' tails |

The guests' moves were timed by `bench/moves/run.py --lone`, with round trips of 40 ms and no jitter or loss. Their medians were 47 to 50 ms, and the host's own p99 was 8 to 9 and 25 to 27.

## A fault that only the busiest world showed

Twenty real members on loopback had [gone from 37 ms to 91](7602-fit-to-hand-over.md#the-five-systems), and the simulator gave 86 to 89 for them too. A publisher shares the rest of the period among the early ends that are left.
Since [a later publisher may name an earlier end](6301-the-slowest-calls-of-a-small-world.md), each of those shared out the rest of a round that was already cut. The period's ends were spent at once, and its last round took what remained.
Friends did not show it, since a path is longer than an end's share. `regressions/busy-lan` has 77 to 83 ms without the cure and 30 to 50 with it.

## A move in each language

`bench/moves/run.py` times a move's call to its outcome. It was run only once, for 15 s, with a debug build on a machine that had twice as much work as cores. So it compares the languages, and **does not show the required 150**.

| Among 8 members, 40 ms apart | HTTP | Rust | Node.js | Python | C# | C |
|---|---|---|---|---|---|---|
| p50 | 130 | 126 | 128 | 122 | 127 | 125 |
| p99, of 74 to 154 moves | 205 | 208 | 174 | 204 | 183 | 228 |

No language adds a wait that shows. A page had a median of 192 ms where its two members had 123, on a still busier machine. It is a client, so it needs two paths more and cannot reach 150 where several members vote.

## The rows that are missed

- **Simulated friends** wait four of their longest paths, three syncs and two checks, so a seed that draws round trips of over 50 ms misses. The simulator's syncs take 3 ms at the median and several times that at p99.
- **30 on a LAN** have a median of 28: 2 ms for the end, 8 for the parcels and the first sync, 9 for the two votes with their two hops and two checks each, and 7 for two more syncs and applying the round. With the wait for an end's share of 12.5 ms, the roofline of a p99 is about 40.
  Only one vote in place of two would reach 35. The attempts below had 43 to 50, where the two seeds had 45 and 44.
- **100 friends** have hubs, and so whole periods. A call waits up to 100 ms for its round's end, and the rest for the draft and the vote. [7100](7100-the-waits-of-a-healthy-round.md) and [7101](7101-rounds-of-half-a-period.md) have the attempts. Two changes to worlds with hubs came after this row was measured, and it was not run again.

| Tried, on two seeds | 30 on a LAN | 8 friends, from 148 and 151 |
|---|---|---|
| A margin of 1.6 ms in place of 4 | 43; 47 | 142; 151 |
| 60% of a processor for the rounds | The same | The same |
| Spending saved ends at once | 44; 46 | The same |
| Naming an end 0.7 of a path away | 44; 46 | 137; 180 |
| All of those, and forgetting stragglers sooner | 49; 50 | 138; 216 |

## What may not get worse

These are simulated, on the same three seeds.

| 8 friends | All vote, `01a52e50` | Now | One votes, `01a52e50` | Now |
|---|---|---|---|---|
| All on 1 Mbit/s | 842; 444; 476 | 712; 473; 627 | 321; 343; 302 | 336; 349; 308 |
| Behind one relay | 409; 477; 422 | 409; 475; 420 | 349; 410; 364 | 348; 411; 362 |
| One is 120 ms further | 291; 317; 288 | 228; 258; 202 | 255; 277; 247 | 130; 148; 121 |
| One is frozen for 3 s | 285; 2,165; 276 | 262; 2,046; 261 | 249; 2,448; 258 | 210; 1,933; 238 |
| One disk of 80 ms | 563; 598; 604 | 427; 447; 521 | 468; 521; 514 | 379; 405; 430 |
| All disks of 30 ms | 547; 573; 541 | 481; 504; 493 | 552; 565; 546 | 369; 429; 345 |
| The longest stall in a run with a kill | 256; 255; 271 | 200; 204; 209 | 211; 220; 260 | 209; 205; 212 |

Worlds on 1 Mbit/s have no tempo, and two of the three seeds are worse there. [Six other seeds](6301-the-slowest-calls-of-a-small-world.md) also spread both ways. The known rows in which votes fill slow lines were not mended.

The next table is of four real daemons on loopback, started by `host` and `join`, with events of 40 bytes. Each figure is a peer's, and the median of three runs.

| | All vote, `01a52e50` | Now | The host votes, `01a52e50` | Now |
|---|---|---|---|---|
| Idle: bytes of log, packets and wake-ups a second | 333, 10, 49 | 317, 11, 52 | 181, 7, 42 | 170, 7, 43 |
| Bytes of log for each event, at 5 a second | 1,198 | 1,037 | 731 | 727 |
| At 20 | 432 | **621** | 303 | **481** |
| At 80 | 165 | **437** | 132 | **365** |
| Processor time in ms a second, at 5 | 59 | 80 | 31 | 40 |
| At 20 | 64 | 149 | 36 | 72 |
| At 80 | 76 | 378 | 48 | 183 |

**The log's bytes for each event are missed** from about 20 events a second. At 80 the last release put two events under a signature and eight under a proof. An event that is sealed at once has its own parcel of about 120 bytes, and a proof of over 100, so even a log with no votes would take 220 for the earlier 165.
[Terse records](6302-terse-records.md) are the best attempt, and no other format was built. Only fewer rounds, which is to say a longer wait, or rewriting old segments could close the gap. They had 355 bytes at 80 a second, on a busy machine and [while a host's gateway still slowed the tempo](7300-a-lone-voter-in-one-round-trip.md#two-more-causes-in-every-small-world).

**The fuzzer** ran [2,037 fresh seeds](6301-the-slowest-calls-of-a-small-world.md#the-fuzzer) at `5c63534a`, of which two were stuck and twenty late. That was not repeated after tenders.
