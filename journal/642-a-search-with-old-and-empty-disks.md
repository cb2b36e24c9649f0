# 642. A search with old and empty disks

`murmuration-lab fuzz --old-disks --from 9100000 --seeds 20000`, simulated, before [640](640-a-resumed-machine-refused-an-accepted-call.md). Each seed is an ambush of 2 to 12 peers, with up to six more outages from which some return with old or empty disks.

| Outcome | Seeds |
|---|---|
| Recovered | 9,172, of which 41 missed a deadline |
| Held safely, with too few seats that remember | 8,934 |
| Held, and the fuzzer expected it to go on | 2 |
| A wrong answer, excused because a whole quorum had old or empty disks | 1,892 |
| A wrong answer with no excuse | 0 |

**Is the excuse the argument?** The fuzzer counts old disks, and does not ask how far each went back. [The argument](../docs/proof.md#the-exact-bound) covers a round only if every signer has forgotten it, and nobody who has it is heard.
So for this run the simulated disks were made to report each round that was sealed a second time, and every disk that then still had the first block, or a precommit for it. That probe was not kept.

All 1,892 had such a round. In 1,888, no disk at all had either. The other four were traced.
In seeds 9104653 and 9106661 a guest with no seat had the block, and was off. In 9100102 it was cut off. In 9116337 the block was an empty one that a crash had dropped, which the probe did not follow.

**The two holds** are seeds 9106026 and 9107007. Their peers say that 5 of 10 and 2 of 3 seats have no log, so that only the owner can reopen the world. The fuzzer counted one such seat fewer in each. [841](841-an-old-disk-that-was-still-blank.md) has why.
