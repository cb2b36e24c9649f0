# 1801. A wasted sum, and regions that wait for one parcel

## The first sum had one vote

A hub sent its sum 0.3 rounds after the first vote, and the next after twice that. But the first vote is its own, a round trip before any other. So the first sum of each step held 1.6 to 2 votes of 13, and the one that mattered waited for the longer timer.

A hub now waits until half of its seats have voted, then briefly for the rest, and then for stragglers. These are single simulated runs of `skyreach`, with 600 peers for 8 s on seed 1.

| Waits for the rest, and for stragglers (rounds) | p50, p99 (ms) | Packets a second | Upload |
|---|---|---|---|
| Before | 613, 710 | 865 | 2.12 |
| 0.2 and 1.5 | 618, 714 | 807 | 2.08 |
| 0.12 and 1.5 | 610, 707 | 822 | 2.09 |
| 0.12 and 0.2 | 606, 706 | 844 | 2.11 |
| 0.05 and 0.1 | 597, 694 | 874 | 2.14 |

We chose 0.08 and 0.15, between the last two rows. So the gain is about 10 ms for the same packets. In two pairs of real runs of 200 peers it could not be told from the noise.

## A small region has no near repair

In [the calm half of a run of 1,000 real peers](1803-a-thousand-with-a-prompt-router.md), 92% of the late deliveries on healthy machines came in groups of 30 to 63 peers. The groups that we looked at were South America, whose two feeders both lacked one parcel until about 950 ms after its round's end.
That happened in about one round in twenty. The simulator shows hardly any of it. We suppose that a strained hub, which sends each feeder's parcel once and not twice, meets a loss.

A feeder's near sources are its own descendants, and its far source is drawn from the farther half of the world. There it was 335 ms away, and a repair takes one and a half round trips and a pause.
**Each feeder now also listens to its cheapest link outside its region.** Entry 1803 has the run after that.

## Tried, or not built

- A peer that waits for a core takes its downlink for swamped, and then asks its parent for no lost batch. Allowing for that wait took the p99 of 400 simulated peers of `uneven-machines` from 963 and 1,005 ms to 959 and 986. It was not kept.
- A publisher whose region has under three hubs sends its parcels 50 ms sooner, for a hub elsewhere. With two copies, 4% of its parcels would be repeated.
- Later cutoffs in central regions would gain perhaps 40 ms at the median and 20 at the p99, and would let those regions' events sort earlier.

**The roofline.** From Asia to Asia, light and the access lines give about 440 ms from a round's end for this design's ten hops, and those 600 peers take 550. A call waits up to 150 ms for that end. So tuning cannot take the p99 under about 590 ms with rounds of 100 ms.
