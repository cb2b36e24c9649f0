# 384. Slow hubs were worse than dead ones

**How it showed.** With the 22 hubs of 130 peers on a tenth of a core each, 13,034 calls hung at peers with idle processors (simulated). Real peers showed it too. A starved fifth chosen at random did no harm.

**Cause.** A hub's pause after a sum counted from the present, so it sent one sum for each turn at the processor: 14 a second, where 20 are needed. And any certificate, however late, ended the wait for the standbys.

**Fix.** The pause allows for the time that the hub was kept waiting. Seats also vote at the standbys once the next round is 2 s old.

With a fortieth of a core that was not enough, since publishers kept submitting to slow hubs and seats kept taking their drafts. So a hub that waits over 50 ms for each turn now resigns: for 30 s it ignores
pings, submissions, reports, votes and sums, and sends no draft. Others take it for a dead hub. It does so only if most of its neighbours have time, which a new flag in heartbeats tells.
That left 236 hung calls, from the onset: the hubs' last late certificate put the standbys off for another second. Seats whose hub misses a ping now turn to them once the next round is 1 s old.
With that, with 50 ms in place of 100, and with the shorter expiry of 392, none hang that are made 2 s or more after the onset.

**Still open.** The rounds of the onset are contested and sealed some 20 rounds late, so one that needs a third attempt is over the deadline. That hung 27 calls on seed 1, and none on seeds 2 to 4.
Having publishers give the hubs up at the first missed ping left 10, and was not kept.

**Cost.** The world no longer waits for starved hubs, so those fall behind. While all hubs have resigned, the world runs as it does with dead ones, by gossip and with more upload.
A hub that has resigned still counts as one until its council ends.

**Tests.** `hubs_with_a_tenth_of_a_core_do_not_hold_up_the_rest` and `no_call_hangs_while_hubs_with_a_fortieth_of_a_core_resign`, in the lab's `starvation.rs`. Since hubs redraft a split round, the second has had no hung call on seeds 1 to 19. Several changes came together, so which one cured it is not known.
