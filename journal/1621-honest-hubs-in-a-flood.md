# 1621. A flood brought honest hubs into doubt

**The problem.** With a tenth cheating, four of 30 honest hubs went on drafting other sets than the rest for seconds after the flood had been throttled, and those rounds left parcels out.
All runs are simulated: `cheaters` with 250 peers, for 9 s unless it says otherwise.

**The cause,** which we inferred from the drafts and from the cure. The start of a flood delays honest parcels, and hubs that had reported those were doubted for 30 s. A region's publishers then had no hub whose word counted.
Each that was left out gave the hubs up and gossiped, which is a fallback that adds load and was set off by load.

**The cure.** For the first 40 rounds of a throttle, a parcel that two hubs have reported counts against neither, and any other doubt lasts 15 rounds. A publisher's first miss in that time is not held against the hubs.

| Seed 1 | p50, p99 (ms) | Drafts |
|---|---|---|
| Before | 823, 5,021 | Four hubs differ |
| A hub's first two doubts in a throttle are short | 1,021, 4,325 | |
| And a first miss is excused | 712, 5,003 | Five hubs differ until 3.5 s into the flood |
| Two reports excuse each other, for 7 s of load | 815, 4,039 | All but one agree after 2 s |
| **And a first miss is excused,** for 7 s | 727, 3,278 | The same |

We take it that short doubts failed because they renew themselves: nobody waits for a doubted hub's parcel, so it has not come when its round is delivered. That trial was never committed.

The next table has the cures of [1620](1620-rounds-that-mute-hubs-strand.md) too.

| Before, after | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| p50 (ms) | 823, 699 | 1,319, 890 | 1,426, 920 |
| p99 (ms) | 5,021, 3,213 | 4,071, 3,459 | 4,927, 4,173 |
| Contested rounds | 29, 25 | 100, 43 | 78, 38 |
| Calls accepted | 98.8%, 98.7 | 95.1, 94.1 | 95.3, 95.2 |
| Hung calls | 0, 0 | 1, 0 | 0, 0 |

## What is left

**A p99 of 1.5 s is missed.** In the flood's first two seconds nearly every round is contested, and takes 1.2 to 1.8 s by itself. The throttle also refuses the busiest publishers, and leaves no room for most repeats of unacknowledged parcels.
Two seconds are over a hundredth of a run of 60, so the target needs a flood to be stopped before it fills the lines.

**The price.** Two lying hubs that report the same false parcel are not doubted in those 40 rounds, and each such round costs a second attempt. Flooders can let a throttle end and start another, and so have that for most of the time.
The lab's cheaters do not collude in this way, so it has not been measured. Allowing the excuse only once in some minutes would bound it.
