# 6002. A longer lead for a clock that keeps lagging

**The problem.** In `hubs/quarter-speed-timers` an event sorted 1,143 ms late, against a limit of 1,000. Such a timer corrects its clock every 400 ms, and loses 300 in that time. [Its parcels leave only two rounds ahead](391-a-slow-timer.md), so we take it that they miss their rounds more than once.

| Simulated `sort_skew_ms`, seeds 1 to 5 | |
|---|---|
| As it is | 1,143; 477; 603; 1,366; 424 |
| Four rounds ahead, after two lags running of 1.5 rounds each | The same |
| After two of a third of a round | 639; 666; 489; 536; 467 |
| After three of those, none over eight rounds (`049c9ca9`) | 782; 673; not run; 536; not run |

With two lags, `battery-saver` fell from 1,802 to 1,161.

**It is not merged.** Both working rules also change the runs of `hitches` and `partitions`, where no timer is slow, and the fault tests were not run on them. The next step is to take `049c9ca9` and run those.
