# 1860. A crowd that was sent to the same two dozen servers

**The problem.** `doors-open` failed among 3,000 peers ([1662](1662-more-seeds-and-a-larger-wave.md)). All runs here are simulated, and one takes about an hour of one core.

**How it was traced.** We logged every answer and every piece that each newcomer got before its first event. The median had its checkpoint of 533 kB after about 3 s, and its first event a moment later.
A peer that is asked the way names 12 of its 24 strongest links. Every newcomer asks the same three lasting contacts first, so 225 newcomers a second were sent to the same few dozen, of whom many were hubs.
Halfway through the wave, the busiest had been asked for 1,531 pieces of checkpoints, and the average relay for 52. The three copies of a late piece often all waited at such servers.

## The changes

| Change | Seed | Join: p50, p99, slowest (ms) | Until live: p50, p99 (s) | Accepted | Misses |
|---|---|---|---|---|---|
| None | 16602 | 3,296, 6,903, 8,704 | Not recorded to the end | 99.649% | 1,974 |
| A peer that has had 16 callers in a second names voters from the whole roster that are neither hubs nor feeders. A newcomer that has an outline and eight answers stops asking the way | 16602 | 2,140, 4,069, 5,627 | 9.6, 14.4 | 99.947% | 0 |
| A newcomer to a large world applies once it has made up 32 rounds and is within 64, where it waited until it was within 16 | 18601 | 2,186, 4,203, 6,549 | 9.1, 13.7 | 99.962% | 0 |

The two changes of the second row were not measured apart. The third row has another seed, so its gain of about half a second is only likely. The times of the last two rows are the trace's, over all newcomers.
After the second row the busiest server was asked for 249 pieces in the whole run.

The refused calls were nearly all at newcomers, which the checker takes for healthy after 10 s.

## Fresh seeds

Every run meets all of its scenario's conditions, as 18601 above does. A run of seed 18613 was stopped halfway, to free its cores.

| Scenario | Peers | Commit | Seeds | p99 of joins (ms) | Players' `live_p99` (ms) |
|---|---|---|---|---|---|
| `doors-open` | 3,000 | `394dcc8a` | 18611, 18612 | 4,193, 4,102 | 849, 834 |
| `doors-open` | 300 | `b25539f0` | 18621 to 18623 | 3,961, 3,796, 4,205 | 770, 773, 761 |
| `old-contacts` | 200 | `b25539f0` | 18621 to 18623 | | |

At `b25539f0` the fuzzer found no wrong answer within the bound in 569 seeds: 300 with `--old-disks --stale-contacts 2 --from 1860000`, and 269 with `--every-family --from 860000 --max-peers 20`.
Of the first, 26 gave one beyond the bound, and two were stuck and were not traced. The 20,547 seeds of 1662 were not run again.

## What was not built

| Option | Why not |
|---|---|
| Always name peers from the roster | A link is known to be alive, and after an outage much of the roster is not |
| Send before a relay has answered | Late in the wave one first answer in ten took over 2 s, which is the wait for a relay. Those are probably lasting contacts with 1,024 connections. But the wait keeps a voter from joining with a contact that nobody can reach |
| More copies of a late piece | They would have gone to the same servers |

**The roofline** is a handshake with a relay, one with a contact and one with a server, and four round trips more: about 1.4 s, which the fastest tenth reach. Until a newcomer can publish, it also replays at about 40 rounds a second, and then waits 3.2 s for its join to take effect.
