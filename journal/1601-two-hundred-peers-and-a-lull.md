# 1601. Two hundred real peers, and a lull

[1003](1003-a-slower-world-does-less-work.md) left two questions about a full machine: whether refusals come at once, and whether the world is back to normal 5 s after the load falls.
These are real runs of 200 peers on 32 cores, in turn, on seeds 16001 to 16003. They have 30 s of the reference workload, and then 15 s at a tenth of its rate.

| Commit | Accepted | p50 under load (ms) | p99 under load | p99 from 5 s into the lull | Slowest refusal (ms) | Cores stolen |
|---|---|---|---|---|---|---|
| `77618c8e` | 99.995; 100; 99.98% | 1,071; 1,035; 1,103 | 2,566; 2,052; 3,125 | 1,489; 938; 1,105 | Not measured | 0.2; 0; 0.7 |
| `da45e35a` | 100% | 815; 761; 877 | 2,315; 1,586; 1,777 | 722; 711; 769 | 4; none; 4 | 0.1; 0; 0.7 |

No run had a miss, a hung call or a violation, and none refused a call in that part of the lull. Only a handful of calls were ever refused, so the figure for refusals rests on few.
