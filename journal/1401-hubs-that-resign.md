# 1401. Hubs that resign

All runs are simulated, with the model of [`starvation.rs`](../crates/lab/tests/starvation.rs): 130 peers at 1,000 events a second, for 10 or 12 s.

## They resigned too soon

With all hubs on a tenth of a core, calls hung on four seeds of eight. The hubs were coping: rounds were delivered after about 1 s. Then all of them resigned, 25 rounds in a row were contested, and the world did without trees for 30 s.
The threshold was [older than the slack](384-slow-hubs.md), which now allows for such hubs.

| A hub resigns if two turns take | A tenth of a core: hung calls, p99 (s) | A fortieth: hung calls |
|---|---|---|
| One round, as before | 6, 8.3; 36, 9.7 | |
| **Two rounds** | 0, 3.2; 0, 2.8 | 0; 0 |
| Never | The same | 15; 41 |

Those are seeds 1 and 6. One round was still contested. A publisher had gossiped a parcel early, the slow hubs got it too late to watch it, and the seats refused their draft as unfair.
Allowing for the hub's slack there took seed 1 to 3.0 s. That was removed again, since hubs now [draft every early parcel](1420-the-burst-after-a-hold.md).

## Resigning shed nothing

Six peers were then starved, whatever their roles. A hub that had resigned dropped sums and reports, but was still sent them, and its socket overflowed.
The other hubs took it for unreachable, so each also sent every certificate to every hub. That is a fallback which adds load and is set off by load.

A hub now says that it has resigned, to the other hubs, to its subscribers and to whoever submits a parcel. They stop at once, where they used to miss two pings first. These are the starved peers' own figures, on seed 1.

| Share of a core | Misses before | After | Calls never refused, before | After |
|---|---|---|---|---|
| 4% | 7,721 in 10 s | 0 | 70% | 93% |
| 3% | 16,625 | 4,736 | 51% | 86% |
| 2% | 41,550 | 17,486 | 54% | 51% |

What is left is mostly heartbeats and the stream itself.

## One dead hub is no tear

Hubs sent each other their certificates as soon as one hub was out of reach, which churn often causes. It now takes more than a twelfth of them. With 4% of 400 peers cut off, on two seeds, that took the upload from 2.27 and 2.24 to 2.13 and 2.17, and the p99 from 721 and 712 ms to 710 and 706.
