# 9003. One vote in a crowded world

**The problem.** Among 10,000 real peers no steady round was sealed on one vote, and the second vote took 368 ms. All figures here are simulated, in [these models](9001-admitting-what-a-slow-world-carries.md).

**The cause.** Our first guess was that a crowded hub does not pass late prevotes on, and so never sees enough backers. The traces show enough in nearly every round. What kept the world on two votes was the probation.
It counted 32 *votes*, and a world that skips three rounds of four has only 2.5 a second. So it lasted 13 s, and any late round began it again. The real run had 20 s of load, of which the first five were contested. That the cause was the same there is an inference.

**The rule.** A crowded world has no probation, since a second vote costs it more than a wait in vain. It keeps certificates back unless over two of its last eight votes lacked backers, or its seats still hold no sets after a contested round.

| *Full*, seeds 1 and 2 | Rounds sealed on one vote, of about 134 | p50 (ms) | p99 (ms) |
|---|---|---|---|
| Before | 0; 0 | 1,698; 1,755 | 3,444; 3,521 |
| A probation of 32 rounds, and not votes | 84; 46 | 1,846; 1,840 | 3,584; 3,529 |
| That, with 12 after a miss and [patient drafts](9002-drafts-that-wait-for-silent-hubs.md) | 98; 18 | 1,612; 1,854 | 2,409; 3,624 |
| The same, with 4 after any lateness | 128; 122 | 1,429; 1,479 | 2,118; 2,976 |
| The same, with late prevotes passed on, twice the slack and a later cut of publishers | 132; 124 | 1,465; 1,486 | 2,324; 3,030 |
| **No probation,** with patient drafts | 124; 117 | 1,406; 1,656 | 2,312; 3,863 |

The last run had [a dropped repeat](9001-admitting-what-a-slow-world-carries.md#a-repeat-that-had-no-room). In `one-machine` the median went from about 780 ms to 660.

**A split that was none.** A hub starts a timer when prevotes differ, and a certificate stopped it. With certificates kept back, one seat's stray prevote had 32 hubs call a split in a round that 306 of 312 seats agreed on. A kept certificate now stops the timer too.

**The price.** In a crowded world, an eighth of the seats can delay about three votes in eight by being late, each by 40 ms, the usual lag and the slack. Other worlds keep their probation, which [one test of a slow timer needs](7701-two-changes-that-failed-fault-tests.md).
