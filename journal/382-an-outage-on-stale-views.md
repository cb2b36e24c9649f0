# 382. An outage on top of stale views stalled the vote

**How it showed.** Simulated, among 200 peers with a tenth of the links dead: when 35% crashed, up to 1,779 calls hung, on 5 seeds of 6. With a fifth dead the world stood still for up to 12 s.

**Cause.** Each step then needs 85% of the living seats. A dead link between two hubs hides all of one's seats from the other, and a hub that did make a certificate told only its own seats.
In 184 of 209 contested rounds a quorum had agreed in the first attempt. Hubs' reports cross the same dead links, so drafts differed too.

**Fix.** A hub that cannot reach some other hub sends each certificate that it makes to all of them, and echoes reports to twelve in place of four. For 32 rounds after a contested round, each seat votes at two hubs.

With a fifth of the links dead that still failed on 1 seed of 4: the double votes ended the contests, lapsed, and the vote stalled again. So a seat also votes twice while a quarter of its neighbours are silent.
Seeds 1 to 8 then passed.

**Cost.** More traffic while a hub is dead or out of reach: the mean upload rose by 1% in these runs. It was not measured with 2,048 seats. Sums are still not passed round a dead link.

**Tests.** `an_outage_with_a_tenth_of_the_links_dead_hangs_no_call`, and the same with a fifth, in the lab's `deadline.rs`.
