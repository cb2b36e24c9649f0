# 6901. A trace of pressure took a publisher's whole share

**The problem.** After an unrelated change moved its run, `known/flooders` at 60 peers took 98.55% of the healthy calls without a refusal, where it needs 99. It had failed by about as much twice before, and each time another change had moved it back.

**The trace** printed each refusal with its publisher's ration. The refused publishers were light ones, at about 1 kB a round, while the busiest had a fair share of 13 kB. Their ration was zero, and their processors' pressure was 0.04.

Any pressure at all took the fair share away as the floor of a ration, since that share is one of the lines and not of the processors. The ration then followed the load alone, which the flood kept above full.

**The cure.** The pressure's cut and the lines' cut are now worked out apart, and the lesser ration holds. Nothing changes where the processors are what is full, or in a full mesh, whose light publishers already had a floor.

| Simulated, by seed | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Accepted (%), before | 99.22 | 99.26 | 99.99 | 100 | 99.19 |
| After | 100 | 100 | 100 | 100 | 99.92 |
| With no refusal (%), before | 98.55 | 96.34 | 99.73 | 99.79 | 97.53 |
| After | 100 | 98.34 | 99.83 | 99.76 | 97.74 |
| Hung calls, before and after | 0, 0 | 0, **34** | 0, 0 | 0, 0 | 0, 0 |

**Seeds 2 and 5 fail either way,** with 67 to 128 contested rounds of 685, and the cause of those is not traced. On seed 2 the calls that are now admitted wait instead, and 34 hang. There `01a52e50` accepted 96.9%, took 87.9% with no refusal, and hung 21.

**The test** is `a_trace_of_pressure_on_the_processor_takes_no_fair_share_away_in_a_flood`.
