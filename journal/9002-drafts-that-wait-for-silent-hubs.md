# 9002. Drafts that wait for silent hubs

**The problem.** Busy machines still had contested rounds after [the slack for a new load](9000-slack-for-a-new-load.md), and each costs all later rounds one to two seconds. All figures are simulated, in [these models](9001-admitting-what-a-slow-world-carries.md).

**The trace.** We logged each report's departure and arrival, and each draft's names. In one run of *two shifts*, 52 of 1,738 drafts lacked a parcel. A report that came late had it in 45 cases, and only lost ones in 6.
The usual parcel had made the cutoff at one hub alone, whose report then took 100 to 200 ms longer than its path. It missed the drafts by 1 to 100 ms.

**The rule.** A hub now waits three more slacks, and at most 300 ms, for a recent reporter of which nothing has come. If a part has come, the rest is taken for lost as before.
With 1% loss and 30 hubs, a quarter of them would wait for a lost report of one datagram. So while there is slack, such a report is sent again in the next tick. A world with no slack does neither.

| | Without | With |
|---|---|---|
| A wait of 1.5 slacks alone: contested rounds in *two shifts* | 2; 8; 0 | 0; 0; 2 |
| The same: p99 of `one-machine`, seeds 2 to 7 (ms) | 1,088; 1,195; 1,118; 1,149; 1,178; 1,147 | 1,095; 1,259; 1,223; 1,258; 1,234; 1,131 |
| The rule: contested rounds in *full* | 4; 0 | 0; 0 |
| Drafts that differ in a run of *full* with the rule | | 5 to 44 of about 2,300 |

The second row is the price of waiting for lost reports, which led to the second copy. The copy's own gain was not measured apart. With it and [one vote](9003-one-vote-in-a-crowded-world.md), `one-machine` has 957; 969; 987 ms on seeds 1 to 3.

At first a hub waited only in rounds that it expected to be used. While the interval changes, hubs differ on that, and one such round was contested in `famine`. It now also waits once a third of the hubs have reported.

**The price.** While there is slack, a hub that dies or withholds its reports delays drafts by up to 300 ms, for eight rounds after each report. Seats wait one more slack for their drafts.

**What is left.** A report can still be later than the wait, above all before the slack has risen. And in a famine, hubs doubt honest ones whose parcels come late, which makes a few drafts differ.
We saw one round take a third attempt because its redraft left out a parcel that the winning draft had, and did not cure that.
