# 7001. The orphans of a deep tree

**The problem.** At 5,000 events a second among 3,000 peers, the p99 was 798 ms, and the busiest peer gave 56% of its line. We want 750 and 50%.

**The result** is 707, 702 and 715 ms on three fresh seeds, for 12 s. The line is met on one of them, with 46, 59 and 57%.

All figures are simulated. Those below are each from one run of 2 to 5 s on seed 1. Commit `77e7402f` has every trial behind a switch, and the trace. The p99s on this page pair each round's calls with its deliveries at random, which came within 11 ms of the checker's figure.

## The bottleneck

**Once the trees have settled, the p99 is about 705 ms. In the first 15 rounds it is 860.** Quiet trees are shaped for 2,000 events a second, so a strong peer has seven children. The new load leaves it room for three, and about a third of the world must find new parents at once.

We had thought that the trouble was the trees' depth. Three things made the move slow:

- A dismissed child says at once that it wants no more, so its parent stops pushing. But the child went on waiting for that parent for three rounds, and its whole subtree waited with it.
- It asked one link for a place in each round, and many asked the same one.
- A parent must have less lag than the child, and the free places were several levels further down. An orphan's lag grew by 12 ms in a round, so it took many rounds to sink that far.

| Trial | p99 of the first 15 rounds (ms) |
|---|---|
| None | 860 |
| A dismissed child is fed for up to ten rounds, by a parent with up to 1.6 times its share of children | 954 |
| That, with orphans that ask for two places and sink twice as fast, and holders' votes passed on sooner | 936 |
| A parent sheds children by the last two rounds' rate, and not the smoothed one | 876 |
| That, and an orphan asks others for parcels at once | 824 |
| And it asks for two places, and sinks twice as fast | 768 |
| **The orphan's three changes alone** | **775** |
| Instead, quiet trees are shaped for 2,900 events a second | 810 |

Longer notice was our first guess, and made things worse, since the parents' lines were already full. Wider margins in quiet trees would deepen them under the usual load too.
The chosen changes apply only where peers may climb, which is among over 512 members and not in a sluggish world. Asking for two places and sinking faster were not timed apart.

## The line

A child costs 13% of a line of 50 Mbit/s at this rate, so a parent gives 41% with three children and 54% with four. It plans for half of what its probes have found, which is 81% of the true rate on average and up to 116%. The few that found over 98% take a fourth child. In the three final runs 0, 9 and 3 of the 3,000 peers were over half of their lines, and each of those had four children.

| Option | Why not |
|---|---|
| A parent that is over its share loses the 7% by which the stream may waver | All trials above but the first had it. Parents that had found 106% or more still kept four |
| Plan for 15% less | By calculation most parents would have two children, which adds two or three levels |
| A more exact probe, or the lesser of the last two | Not tried. This is the cause, and the next step |

A parent near the top also answers orphans' requests with up to a tenth of its line, for the first two seconds. The busiest hub gave 50%.
