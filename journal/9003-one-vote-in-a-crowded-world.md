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

## Real peers

These ran in turn on 32 cores of an AMD EPYC for 12 s, on seeds 90301 to 90303, without link-time optimisation. The second build adds this entry, 9002 and the last two changes of 9001. Both have the slack for a new load, and no run had a miss.

| | p50 (ms) | p99 (ms) | Accepted (%) | Hung calls |
|---|---|---|---|---|
| 240 peers, before | 987; 718; 719 | 2,773; 1,256; 1,259 | 100 | 0 |
| After | 676; 669; 782 | 1,257; 1,300; 1,553 | 100 | 0 |
| 300 peers, before | 1,125; 1,033; 1,253 | 2,402; 2,077; 3,778 | 100; 100; 94.9 | 0; 0; 41 |
| After | 909; 895; 897 | 1,977; 1,680; 2,489 | 100; 100; 99.7 | 0 |

So 240 peers pass `skyreach` on two seeds of three with either build, and 300 are now under 2,000 ms on two. We did not trace the third seed, nor run 175 peers.

**The price.** In a crowded world, an eighth of the seats can delay about three votes in eight by being late, each by 40 ms, the usual lag and the slack. Other worlds keep their probation, which [one test of a slow timer needs](7701-two-changes-that-failed-fault-tests.md).

**A test that pinned the probation.** `a_crowded_world_takes_two_votes_or_one…` demanded two votes 20 to 40 rounds after a brief lateness, and failed. It now demands one vote there, and two while the lateness lasts.
A model that wrote none of this found that form weaker, since it no longer showed that a world on probation runs no race. So the test also contests a round, and then makes the old demands. For about 30 rounds between those, some seats still sign both kinds of vote. The test passes even if hubs ask for holders during that probation, probably because seats then hold no sets of their own accord.
